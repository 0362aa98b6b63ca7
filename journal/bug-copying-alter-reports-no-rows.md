# A copying ALTER TABLE reported 0 affected rows

Found by a model's comparison with MySQL 8.4.

**Cause.** DDL returned no count. MySQL reports the rows that it copies.

**Fix.** If MySQL would copy the table, a client's statement takes a snapshot at its commit, releases its locks and counts the rows. The statement has committed by then, so a `KILL` during the count gives success and 0.

**Rejected.** Counting during the rewrite: many changes that MySQL copies need none here.

**Siblings.** 81 statements on InnoDB, keyless and MyISAM tables give MySQL's count. Temporary tables already did.

**Test.** `TestTableCopyReportsItsRows`.

**Cost.** One scan before such a statement returns. No writer waits for it, and the stream does not count.
