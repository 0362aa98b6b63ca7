# A rollback dropped the CHECK constraints of the old source

**Found by** an independent model's test (`rollback_drops_check_constraints.py`). It is a regression of the [fix of the counters](bug-mysql57-reuses-committed-id-after-rollback.md).

**Showed.** After one upsert and a successful rollback, the source's table had no CHECK constraint, and stored a forbidden row.

**Cause.** The leader alters the fenced source in an applier thread. Without `original_server_version`, MySQL takes that thread for the replica of a server without CHECK support.

**Fix.** The script sets that variable before each statement. This also covers the repairs of MyISAM tables.

**Test.** The script compares whole definitions with foreign keys, partitions, and generated and invisible parts. **Cost.** None.
