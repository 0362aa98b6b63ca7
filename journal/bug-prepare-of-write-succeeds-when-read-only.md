# PREPARE of a write succeeded in read-only mode (K48)

**Found by** an independent model's check (`prepare_of_write_succeeds_when_read_only.py`).

**Cause.** The check covered only an open transaction, and not the access mode of the next one.

**Fix.** Both use `Session.isReadOnly`. A follower asks the leader if its transaction there overrides the session's mode. The proxy restores the access mode of a moved session after its prepared statements, which would otherwise fail.

**Siblings.** As in MySQL, `PREPARE` also rejects a call of a writing function, `EXPLAIN UPDATE`, and an update of a temporary table that joins a stored one.

**Tests.** The script, `prepare_in_read_only_mode.txt`, `TestPreparationOfAWriteFollowsTheAccessMode` and `proxy_changes_session_state.py`. **Cost.** None.

**A regression** (an independent model's test). The tables inside a derived table or CTE of a joined `UPDATE` counted too, and so did `FOR UPDATE` under `EXPLAIN`. Only listed tables and views do now. Test: `prepare_read_only_join.txt`.

**Without `PREPARE`** (an independent model's test), the cluster ran such an `UPDATE` of a temporary table, `EXPLAIN` of a write, and a query whose writing function was never called. Each plan now has the same check, and gives error 1792 (`read_only_without_stored_write.txt`).
A session with temporary tables gets the last error only when the function writes, because the analysis cannot tell a stored table that such a write only joins.
