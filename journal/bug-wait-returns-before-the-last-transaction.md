# `migrate wait` returned before the source's last transaction was applied

**Found by** `source_restarts_in_another_time_zone.py` and `added_column_default_has_no_database.py`, once each on a busy host. Both read a table after `wait`, and got its form from before the last DDL.
That this is their cause is an inference.

**Cause.** `wait` required only a lag under one second. Users and about a hundred scripts take it to mean that what they have just written is there.

**Fix.** The login with which `wait` checks the source's address now always reads `gtid_executed`, and `wait` requires that set.

**Test.** `TestWaitCoversTheSourcesEarlierTransactions`.

**Cost.** `wait` takes up to a second longer. Each periodic check of the address has one more query.
