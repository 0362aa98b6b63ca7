# An idle reader of the old source blocked the reverse stream

Found by an independent model's test.

**Symptom.** The applier's first DDL waited for the metadata lock of an idle transaction, and each rollback timed out.

**Cause.** The leader ended only the holders of row locks.

**Fix.** It also ends an idle holder of such a metadata lock, once the DDL is 3 s old. A running query, such as a backup's, may finish. MySQL 5.7 does not show the holder, so there a rollback ends every idle transaction while the applier waits.

**Test.** `TestIdleReaderOfTheOldSourceDoesNotBlockTheRollback`. **Cost.** One more query twice a second while the old source lags.
