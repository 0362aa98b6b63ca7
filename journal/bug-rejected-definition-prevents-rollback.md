# A statement that the old source rejected ended the option of a rollback

**Found by** generated DDL in independent models' tests, as K93 and K94, and as a functional key that MySQL does not widen with its column.

**Showed.** The old source's applier stopped, and every rollback was refused. The documented remedy needed manual writes on the fenced source.

**Cause.** The way back depended on predicting all that MySQL rejects. A trial on a temporary copy misses what depends on the source's history, on foreign keys or partitions, or what arrives while the source is down.
`migrate resend` replaced rows, but no definition.

**Fix.** During `migrate rollback` or `resend`, a transaction that fails twice makes its objects stale (`reverse/rebuild.go`). The leader finds them in the cluster's own binlog.
The source skips the statement and ignores those tables through `REPLICATE_IGNORE_TABLE`, so that the rest of each transaction still applies. Later renames, copies and views add their targets.
Once the source is current, the leader locks the tables, recreates the objects under the fence, and logs the rows. A comparison of all tables and accounts is the backstop. `migrate resend` also recreates a table whose definition differs.

**Weighed.**

- Skipping each failing transaction costs a restart of the applier, and spreads to every table that shares a transaction.
- `DROP` and `CREATE` in the cluster's binlog would empty the table on a standby or in a replay. The source therefore logs them itself, for its own replicas, under a UUID that the cluster never applies.
- A rebuild without a request would drop tables and block writers unasked.
- Refusing all DDL while the source is down would make the cluster depend on a server that it has replaced. Such DDL is now repaired instead.

**What failed first.** MySQL 5.7 has one filter for all channels, which silently skipped the rebuild's own `DROP` and `CREATE`. The comparison refused that rollback. The filter is now removed first.
A rejection in a short backlog came only in the freeze, and aborted it. A rollback now waits for that backlog first, for an eighth of its timeout and at most 5 s.

Three regressions of this fix are in [their own entry](bug-rebuild-deletes-rows-of-source.md).

**Limits.** The rollback is refused, with the object's name, while the source rejects the present definition too. That includes a stale view whose table is gone. A rejected statement on a database is not skipped, and one on an [account](bug-account-statement-stops-reverse-stream.md) is not repaired.

**Tests.** `rejected_generated_ddl_prevents_rollback.py` runs generated DDL on MySQL 8.4 and 5.7, each with a replica. It passed with 37 seeds of 50 to 150 statements on 8.4, 15 on 8.0.28 and 52 on 5.7; the cluster refuses most of that DDL for 5.7.
`rejected_definitions_are_rebuilt.py` has each kind of object, traffic and a leader's crash. `widened_column_overflows_functional_key_on_old_source.py` has a rejected row.
`crashed_myisam_table_with_encoded_name.py` has a table that no repair finds (K91).

**Cost.** The writers of a stale table wait while the cluster reads it. All tables are compared afterward.
