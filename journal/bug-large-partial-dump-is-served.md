# A large table that mydumper read only partly was served

Found by a developer, as a gap in the count that follows a mydumper load.

**Cause.** The source's `COUNT(*)` had 10 s, and a table whose count timed out, was killed or met DDL was accepted. So was one outside InnoDB.

**Fix.** A table is counted in key ranges of 100,000 rows or 64 MiB, whose progress survives snapshots and leaders. One without an ordered key is counted whole without a timeout, and read from the source if DDL interrupts that.
The preflight refuses a dump of a table outside InnoDB, so such a table arises only from later DDL. It is discarded, and the load stops with the same remedy.

**Test.** `TestInProcess/PartialMydumperTables`.

**Cost.** One connection scans each table's primary index on the source before the load is published.
