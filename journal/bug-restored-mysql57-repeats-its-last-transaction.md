# A restored MySQL 5.7 that repeated its last transaction went unnoticed

- **Found by** the developers, as a limit of the check for reused GTIDs.
- **Symptom.** The source returned from an old disk and committed other rows under applied GTIDs. The cutover dropped them.
- **Cause.** Only the last applied transaction is read again. MySQL 5.7 logs no commit time, so a periodic statement can be equal in both histories.
- **Fix.** Each restart of MySQL 5.7 has all tables compared before a cutover. Reading more transactions again would only lower the odds.
- **Siblings.** MySQL 8 logs the commit time in microseconds. A purged transaction already caused a comparison.
- **Test.** `TestRestartOfMySQL57HasItsRowsCompared`, in which an unlogged write stands for the other history. Attempts to repeat a transaction byte for byte with `SET timestamp` and `pseudo_thread_id` were all detected by the existing check.
- **Cost.** One scan of the source after each restart of MySQL 5.7. Until it ends, the old history's rows are served.
