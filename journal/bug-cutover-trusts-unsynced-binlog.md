# A cutover trusted a binlog that was not synced

**Found by** a review of the code. No power loss was run.

**Cause.** Only the preflight checks `sync_binlog`. If it is changed later, a power loss after the cutover takes transactions from the source that the reverse stream cannot send, and so the rollback.

**Fix.** The fence flushes the logs of such a source before the final GTID set is read.

**Test.** `TestCutoverSyncsAnUnsyncedBinlog`. **Cost.** One query in the freeze, and one rotation of the binlog for such a source.
