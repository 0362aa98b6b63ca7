# A restore past `migrate finish` kept the reverse stream's account

**Found by** an independent model's test.

**Symptom.** The old source's password could read the restored cluster's binlog. It was a regression.

**Cause.** The restore applied the finished migration's record without the drop of that account, which is not in the binlog. The restored leader then saw no reverse stream to clean up.

**Fix.** The transaction that applies that record drops the account. A rollback and a promotion drop it too, but they end the timeline.

**Test.** `restore_after_finish_keeps_reverse_account.py`.

**Cost.** None.
