# A cutover missed a MEMORY table that default_storage_engine had selected

**Found by** an independent model's test. The binlog omits that engine, so the catalog said InnoDB, and one equal scan counted for good.
`TestEachCutoverComparesTablesOutsideInnoDB` shows it. The fix is in [bug-second-cutover-skips-memory-table.md](bug-second-cutover-skips-memory-table.md).
