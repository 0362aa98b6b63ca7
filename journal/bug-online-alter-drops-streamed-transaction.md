# An online ALTER dropped a streamed transaction

Found by an independent model's test.

The online build did not see streamed transactions that travel as files, and published a copy with 2 of 1,002 rows. A client's DDL now runs
under `Epoch.RunWithAuthority`, which cancels it with 1213 when the writes of its database move. See [the shared cause](bug-transaction-survives-rollback.md).

**Test.** `test/repro/regression/online_alter_drops_streamed_transaction.py`, which fails on 443ddc7.
