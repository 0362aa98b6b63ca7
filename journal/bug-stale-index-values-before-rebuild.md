# Queries used a stale index before its rebuild

Found by an independent model's test (`stale_index_values_before_rebuild.py`), which failed only when its query beat [the rebuild](bug-upgrade-keeps-stale-index-values.md).

**Symptom.** Right after an upgrade, a search missed a row.

**Cause.** The check ran in the background, and statements used the index meanwhile.

**Fix.** The leader records each table that it has checked. Until then, on every node, a statement waits if its plan reads such an index, or if it writes a table with a unique one. Other statements on the table run.

**Rejected.** Planning without the index costs a scan for each query instead of one in all, locks every row for a write, and cannot serve a unique check.

**Siblings.** A following cluster checks before its cutover, and a cluster without such an index records that at once, so neither waits later.

**Wrong on the first try.** Reading the column waited too, which blocked `SELECT *` by primary key (`upgrade_check_blocks_point_reads.py`). It now returns the stored value, which may be the earlier one. A transaction also waited 50 s for a rebuild that waited for its locks (`upgrade_rebuild_deadlocks_with_transaction.py`), so a holder of locks now waits 2 s.

**Limits.** While a member runs the earlier release, that release may still write its keys, so [only unique checks wait](bug-rolling-upgrade-admits-duplicate-key.md). Nothing waits for a stale table that follows a source, which cannot be rebuilt before the cutover.

**Tests.** `TestOnlyStatementsThatDependOnUncheckedKeysWait` in internal/sql/engine, and `test/repro/regression/upgrade_keeps_stale_index_values.py`.

**Cost.** Once, after the last node's upgrade, those statements wait for the scans of their table and the tables before it, and get 1205 after `innodb_lock_wait_timeout`.
