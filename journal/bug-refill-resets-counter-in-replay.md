# A refill reset AUTO_INCREMENT in a replay

**Found by** an independent model's test of [the refill](bug-rollback-loses-memory-rows-after-restart.md).

**Symptom.** A point-in-time recovery reissued the IDs of deleted rows of a MEMORY table.

**Cause.** Readers of the binlog execute the refill's `TRUNCATE`, which the cluster does not.

**Fix.** An `ALTER TABLE ... AUTO_INCREMENT` follows the rows.

**Test.** `TestRollbackRefillsMemoryTablesAfterARestart` checks the old source's counter.

**Cost.** MySQL copies the table once more.
