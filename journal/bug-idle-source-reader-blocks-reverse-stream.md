# An idle reader of the old source blocked the reverse stream

Found by an independent model's test.

**Symptom.** The applier's first DDL waited for the metadata lock of an idle transaction, and each rollback timed out.

**Cause.** The leader ended only the holders of row locks.

**Fix.** It also ends a holder of such a metadata lock that has been idle for 5 minutes, or for 3 s during a rollback. MySQL 5.7 does not show the holder, so there a rollback ends every idle transaction while the applier waits.

**What failed.** Ending any holder that was idle at that moment. A tester showed that it killed a working `mysqldump`.

**Test.** `TestIdleReaderOfTheOldSourceDoesNotBlockTheRollback`. **Cost.** One more query twice a second while the old source lags.
