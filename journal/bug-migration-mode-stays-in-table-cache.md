# The migration's sql_mode stayed in the source's table cache

Suspected by an independent model, and reproduced on MySQL 8.4; 5.7.20 and 8.0.21 are not affected. Under a global `NO_UNSIGNED_SUBTRACTION`, the application's inserts got error 1690 in a generated column. Under a non-strict `NO_ZERO_DATE`, `STR_TO_DATE` stored zero instead of NULL.

**Cause.** MySQL resolves a table's expressions in the mode of the session that opens it, even for `SHOW CREATE TABLE`. The migration's mode was empty.

**Fix.** Its sessions take those members from the global mode (`source/sql_mode.go`).

**Rejected.** Taking the zero-date modes of a strict global mode. A strict session gets an error with either cache, and a permissive one would store NULL.

**Limits.** A table with a stored date in its key is read with `ALLOW_INVALID_DATES`, which its bounds need. Under a strict global mode, `INSERT IGNORE` can meet the permissive cache. No single mode suits an application whose sessions differ; see [the replica's case](bug-rounded-invalid-date-stops-old-source.md).

**Test.** `TestMigrationLeavesTheGlobalModeInTheSourcesTableCache`. **Cost.** None.
