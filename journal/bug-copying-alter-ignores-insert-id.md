# A copying ALTER TABLE gave other ids after `SET insert_id`

Suspected by an independent model for MySQL 5.7, and reproduced on 5.7, 8.0 and 8.4. The source numbered the rows from 100 and the cluster from 1. Reads were wrong, and the cutover was refused.

**Cause.** The binlog has no event for that variable before DDL. An in-place ALTER ignores it.

**Fix.** If a streamed ALTER that MySQL runs as a copy must number a row, the table is copied again. One whose rows all have values, as in phpMyAdmin's dumps, is still applied.

**Test.** `TestRowsThatACopyingAlterNumbersAreCopiedAgain`.

**Cost.** A recopy instead of a rewrite, during which the table refuses reads.
