# Log entry version 8

**Problem.** Several fixes change the bytes of the binlog. Every node derives those bytes from the Raft log, and a position must mean the same on all nodes, so a new encoder alone would make two releases disagree.

**Choice.** A transaction may carry `BinlogDetails`, which selects the new encoding. The leader adds it only once every member reads version 8, and only to DDL and to rows of tables that are keyless, outside InnoDB, or have expressions. Other entries are unchanged.

| Field | Serves |
|---|---|
| Its presence | [Keyless updates](bugs-cutover.md#keyless-updates-lost-at-rollback), [row IDs](bugs-recovery.md#replay-renumbers-keyless-rows) |
| GTID count | [Mixed engines](bugs-cutover.md#mixed-engine-transaction-lost-at-rollback), [CREATE TABLE ... SELECT](bugs-writes.md#create-table-select-is-not-atomic) |
| Settings, and a number in each row | [Generated columns](bugs-cutover.md#rollback-changes-generated-column) |
| Statement time, invoker, database flag | [Stop time](bugs-recovery.md#replay-includes-ddl-committed-after-stop-time), routine grants, [filters](bugs-binlog.md#binlog-database-ddl-has-wrong-default-database) |
| Gap marker | [Position replicas](bugs-cutover.md#position-replica-skips-rollback-period) |

**Rejected.** Statement boundaries in the entry: one statement can also defeat a replica's hash scan, so the encoder decides from the rows. Settings in a view's catalog entry: writing them into its text also serves dumps and replicas.

**Wrong on the first try.** `canEncode` took a statement with rows, and a gap marker with a catalog change, for transactions without a binlog form, and purged the log. The replay test and the test of events across two cutovers showed that.

**Cost.** While a member runs an earlier release, these bugs stay. The fixtures are `format-8` and `443ddc7`. `create_table_select_beside_other_ddl.py` compares the binlog positions of both releases during an upgrade.
