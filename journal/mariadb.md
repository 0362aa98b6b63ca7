# Taking over from MariaDB

## Problem

MariaDB had no live path: MySQL does not replicate from it, so the only way was a dump with downtime. Its GTIDs, snapshot position, printed
definitions, grants and fence all differ. [The way back](mariadb-rollback.md) has its own entry.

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
- **`ROLLBACK TO SAVEPOINT` keeps its metadata locks while the session logs.** DDL therefore waited for the end of the whole snapshot, and the application
  behind it. The first run of the fault suite found that as a stall of 2 s. Readers now set `sql_log_bin = 0`, which needs a privilege.
- **`RENAME TABLE` of a temporary table is logged without any mark.** Copying after every rename would repeat the load for each online schema change.
  The stream asks the source instead whether a name that the statement has vacated still exists. A pure swap vacates none, and is left to the comparison.
- With `skip_name_resolve`, `mysql.global_priv` lists accounts that `SHOW GRANTS` does not know, such as the installation's `root@HOSTNAME`. They are skipped.

WordPress 6.1 and MediaWiki 1.39 were taken over together with two sysbench tables, under writes of all three, with the manual's grant and two leader kills.
A separate comparison of the 72 tables found no difference. Both then wrote to the cluster and ran their schema upgrades. That script is not in the repository.

## Speed

`make bench` with `--measures takeover --source-mb 1000 --nodes 3 --takeover-rate 1000 --report-duration 0 --source-cores 2 --threads 16`, with and without `--source-option=--mariadb`.
Both had the same `freight` rows on tmpfs, and a leader was killed in the load. The runs alternated on eight reserved cores of a busy host.

| | MySQL 8.4 | MariaDB 10.11 |
|---|---|---|
| Until a cutover may begin | 15.1, 16.8 and 26.9 s | 14.5, 13.6 and 13.6 s |
| The source's CPU for each GB | 10.1, 9.0 and 12.5 s | 8.0, 7.6 and 6.6 s |
| The application's p99 meanwhile | 137, 89 and 89 ms | 24, 27 and 31 ms |

MariaDB's slowest run was faster than MySQL's fastest. Data beyond the page cache, other schemas and a backlog were not compared; MariaDB's stream uses one connection.

## The fence

| Option | Result |
|---|---|
| `read_only` alone | `root` and every account with `ALL` can write. |
| Triggers in the freeze | Three DDL statements for each table, and they stop no DDL. |
| `FLUSH TABLES WITH READ LOCK` | It ends with its session. |
| `read_only`, and revoke `READ_ONLY ADMIN` | Chosen. One statement, stored in the grant tables. |

An abort must lift the fence, which needs that privilege. At first the migration's account kept it, so an application that shared the account could write
until the triggers existed, and run DDL at any time. A secret account of the cluster would close that, but nobody could lift the fence after the cluster's loss.
The privilege is now in a role that only this account has and that no session gets by default. That also ended the refusal of procedures with this definer.
