# Taking over from MariaDB

## Problem

MariaDB had no live path: MySQL does not replicate from it, so the only way was a dump with downtime. Its GTIDs, snapshot position, printed
definitions, grants and fence all differ. This is the one-way takeover; the rollback is designed at the end.

## Positions

131 files use `gtid.Set`, so the type stays. With `gtid_strict_mode`, the sequence numbers of a domain ascend whichever server commits them.
A domain is therefore a UUID, and `gtid_binlog_pos` is the set of all numbers up to the last. The stream makes that true by
inventing an empty transaction for each skipped number. `Transaction.JoinedCount` could have carried a gap at once, but only the applier reads it.

A request for the binlog needs the server of each last GTID, which the set lacks. With a wrong one, MariaDB skips the domain until that server
commits again, and silently omits the other servers' transactions.

| Option | Result |
|---|---|
| Put the server into the UUID | Each server's numbers have holes, and `gtid_binlog_state` does not say where. |
| Always start at a file, and filter on the leader | Up to 1 GiB for each of the many short connections. |
| Derive the server from `gtid_binlog_state`, and start at a file only if two servers qualify | Chosen. |

## Snapshots

The first plan read `Binlog_snapshot_position` in each reader's transaction, as `mariadb-dump` does. The server keeps that value
in one static variable for all sessions, so a concurrent `SHOW STATUS` could replace it; this was not reproduced. The snapshot uses a proof that
such a value can only fail: the set is read, the last visible commit is at the binlog's end, the readers start, and the set is unchanged.
If commits never pause, `BACKUP STAGE BLOCK_COMMIT` pauses them. It waits for no query, so it needs none of the guard sessions of MySQL's global lock.

## DDL

Repeating MariaDB's DDL would need a third set of rules for defaults, conversions and program text, and each omission would convert data silently.
The stream repeats only DDL that defines no column and no program. Any other has its object copied again from `SHOW CREATE`, so there is one
translation, and unknown syntax ends in the parser's refusal. The cost is a recopy for each `ALTER TABLE` on columns.

Virtual columns are refused because a comparison does not cover them, so another result of a function would pass unseen.

## What the tests found

- **`REPLACE` with `binlog_row_image=MINIMAL` loses values.** Where it becomes an update, MariaDB logs only the named columns, although it resets the others
  to their defaults. The differential test found a column with 0 on the source and 7 on the cluster. Such an update now has its table copied again.
- A transaction that creates a temporary table and rolls back is logged with its rows and `ROLLBACK`. The reader discards them.
- With `binlog_row_metadata`, a geometry column has an entry among the collations, which MySQL omits.
- `GET_LOCK` does not wait with a negative timeout, and optimizer hints are comments. Every read therefore gets a guard session.
- With `skip_name_resolve`, `mysql.global_priv` lists accounts that `SHOW GRANTS` does not know, such as the installation's `root@HOSTNAME`. They are skipped.

WordPress 6.1 and MediaWiki 1.39 were taken over together with two sysbench tables, under writes of all three, with the manual's grant and two leader kills.
A separate comparison of the 72 tables found no difference. Both then wrote to the cluster and ran their schema upgrades. That script is not in the repository.

Loading 1,000,000 sysbench rows into three nodes took 1.2 and 1.5 s from MariaDB, and 1.3 and 1.9 s from MySQL 8.4. `migrate wait` returned after
1.9 and 2.2 s, against 1.4 and 2.1 s. These runs are too short to compare the speeds. The fault suite and the planted bugs do not run on MariaDB yet.

## The fence

| Option | Result |
|---|---|
| `read_only` alone | `root` and every account with `ALL` can write. |
| Triggers in the freeze | Three DDL statements for each table, and they stop no DDL. |
| `FLUSH TABLES WITH READ LOCK` | It ends with its session. |
| `read_only`, and revoke `READ_ONLY ADMIN` | Chosen. One statement, stored in the grant tables. |

An abort must lift the fence, which needs that privilege, so the migration's account keeps it. The triggers follow after the freeze and bind that account too.

## Next: the rollback

MariaDB cannot ask for a set of MySQL GTIDs, and the cluster's file offsets differ between nodes.

1. The binlog server answers `@slave_connect_state` with MariaDB's events: one reserved domain, whose sequence number is the cluster's own GTID number.
   `gtid_slave_pos` then is the old source's position on any node, and `domainFeed` maps that domain back to the cluster's UUID after a rollback.
2. Each event needs collation IDs that MariaDB knows, no status variable above 13, and version 1 rows events. `binlog.ConvertForMySQL57` does similar work.
3. DDL is limited as for 5.7, and a JSON column is refused, since its binary values have no form there.
4. `reverse.applier` gets a third implementation. `managedApplier`'s replicated limit serves for comparisons. The state comes from `SHOW SLAVE 'name' STATUS`.
5. The rollback grants `READ_ONLY ADMIN` again and drops the triggers; both steps exist.
