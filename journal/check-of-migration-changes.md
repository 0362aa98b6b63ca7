# Independent check of the takeover from MariaDB, the deferred DDL check and the cutover

The check covers the migration's changes from 89daf07a to 82ecee4f, on real processes with MariaDB 10.11.19 and MySQL 8.4. It judges safety, not speed.

## Promises

- Each source transaction appears exactly once, and the applied GTID set describes the visible rows, also across leader changes.
- The source and the cluster never both accept writes.
- The stream stops at what it cannot apply, or blocks its table. A comparison finds every differing row, and a cutover refuses while one is known.
- A cutover and a rollback keep every acknowledged write, and reuse no `AUTO_INCREMENT` value.

## Findings

All concern MariaDB. Each was reproduced before its fix, and now has a test.

| Finding | Effect | Fix |
|---|---|---|
| With semisynchronous `AFTER_SYNC`, a rotation moves `Binlog_snapshot_position` past a commit that still waits for its acknowledgement | The load omitted 2,999 rows. The comparison used the same proof, and agreed. | A snapshot waits for that commit. |
| A procedure whose definer is the source account keeps `READ_ONLY ADMIN` | An ordinary account wrote to the source after the cluster had become writable. | The cutover refuses before it changes anything. Functions and views did get error 1290. |
| Without `unique_checks` and `foreign_key_checks`, a failed insert also undoes the earlier inserts into an empty table, which stay in the binlog | The cluster had rows that the source lacked, until a `verify`. | Such inserts are confirmed against the source. |
| `DROP SEQUENCE IF EXISTS` is logged although it keeps a table of that name | The cluster dropped the table. | The name is copied again. |
| A failed `CREATE OR REPLACE TABLE ... SELECT` logs `DROP TABLE` and `ROLLBACK` | The stream stopped, and needed a new load. | The table is dropped. |
| A quote in an ordinary comment hid a later `/*M!` comment | The stream stopped. | Ordinary comments are skipped. |

These remain:

- `RENAME TABLE` of a temporary table is logged without any mark, so the cluster renames a migrated table of the same name. It is wrong until the
  comparison after DDL finds that. With two such tables swapped, the cutover refused, and a recopy repaired them.
- Nested `SET STATEMENT` and Oracle's `TRUNCATE ... REUSE STORAGE` stop the stream, and need a new load.
- Without semisynchronous replication, the first finding still has a window: the committing thread must stall between its binlog write and
  InnoDB's commit for the whole start of a snapshot, just at a rotation or a checkpoint event. This follows from the order of the server's locks, and was not reproduced.
  Taking every snapshot under `BACKUP STAGE BLOCK_COMMIT` would close it, but would pause commits each time.

## What ran

The takeovers had three nodes and eight writers, which recorded each outcome. Their transactions changed keyless tables, cascades and keys with `ENUM`, `TIME`
and text parts. Some used XA, and two tables swapped names three times around the load. Each run had leader kills in the load or just after it, in the stream, and during and after the cutover.

| Run | Result |
|---|---|
| Three takeovers from MariaDB, with several domains and server IDs, gaps, frequent rotations, and 8 leader kills each | 26,147 acknowledged transactions, each present once |
| One from MySQL with a rollback, and 9 leader kills | 5,663 acknowledged transactions, each present once; all rows equal on the source and each node |
| 46 cases of MariaDB's DDL, XA, temporary tables and types in the stream | 35 equal, one blocked and one stopped as documented; the others are above |
| 120 planted differences in ten tables with the new key ranges, on each server | All found, and no other |
| Three prepared XA transactions across a crash of MariaDB and the node | Exact; the cutover waited for the last one |
| An import of 300,000 rows without checks into MariaDB, after the fix | Equal |
| Rolled-back inserts into 1,100 tables during a cutover, and then a rollback | No ID reused |
| Three reverse streams with a backlog, eight workers, keyless tables and a unique functional index | 35,746 statements; all rows equal |

## Changed tests

The replacements of c169cf47, b26e1852 and a2140b02 were read, and five deleted scripts were run again. Four now end in a refusal, and one passes.

- The tests that got `--accept-unlogged-writes` keep their assertions. Without the flag, the new check would hide the one that they test.
- The four scripts about an account that cannot store the fence covered `REPLICATION_SLAVE_ADMIN`, `SYSTEM_USER` and `RELOAD`. Their replacement revokes
  only `RELOAD`, so it is narrower. The other cases were right when run by hand.
- The old script about overwritten rows expected the value to stay in its table. The new test expects it in a saved table, which is a weaker guarantee.

## Not checked

The deferred DDL check, schema batches, the digest budget, overwritten rows, managed sources, transactions without a GTID and long writes were read, but got no
scenario of their own. The throttle by tail latency, MariaDB's accounts, loads large enough for the one-pass check, rolling upgrades and full disks were not examined.
The scripts that now use stored fixtures were neither reviewed nor run.
