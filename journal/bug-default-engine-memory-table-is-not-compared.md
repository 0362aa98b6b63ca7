# A cutover missed a MEMORY table that default_storage_engine had selected

**Found by** an independent model's test. The binlog omits that engine, so the catalog said InnoDB, and one equal scan counted for good.
The cause, fix and test are in [bug-second-cutover-skips-memory-table.md](bug-second-cutover-skips-memory-table.md).
