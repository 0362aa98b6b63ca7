# An independent check of the load and the preflight

It covers [the readers' mode](source-table-cache.md), [indexed virtual values](indexed-virtual-values.md) and [labels](enum-labels.md).
A second pass covers the first one's fixes, the [check of stored programs](program-check.md) and the [new collations](own-collations.md).

## Global modes

Each takeover had 13 tables, two views, a function, a trigger, an event and an account with a backslash. Eight tables had 3,000 rows of 1.5 kB, with backslashes, quotes, NUL, and zero or
invalid dates in their keys. A separate client compared all rows after the load, the cutover and the rollback.

| Source | Takeovers | Modes |
|---|---|---|
| 8.4 | 7 | Empty, `NO_BACKSLASH_ESCAPES`, `TRADITIONAL`, `TIME_TRUNCATE_FRACTIONAL`, `ANSI_QUOTES` with `PIPES_AS_CONCAT`, `ANSI` with `PAD_CHAR_TO_FULL_LENGTH` and `HIGH_NOT_PRECEDENCE`, and a change every 20 ms |
| 5.7.20 | 4 | Four of those |
| 8.0.21 | 3 | Likewise three, without a rollback, which that version lacks |

No row differed, except that 5.7 prints the JSON number 1.0 as 1. Eight ENUM and SET columns, seven of them with `?`, loaded with the runbook's grants.

## An index on a virtual date made the load 70 times slower

The lookups had an equality for each row. MySQL answered 616 of 1,636 such queries with a scan of the whole index, despite `FORCE INDEX`.
The table was new, and a later `verify` was fast, so stale statistics are the likely cause. A lookup now searches each distinct value once, within the key range of 4,096 rows.

These are single loads of 160,000 rows from 8.4, on four busy cores. Each cell has the elapsed seconds, then the source's processor seconds.

| Index | 637b8e9 | An equality for each row | Now |
|---|---|---|---|
| JSON text, `LOWER` | 0.8 to 1.2, 0.5 | 0.9, 0.5 | No lookups |
| `DATE` of a `TIMESTAMP` | 1.6, 0.5 | 69, 212 | 1.7, 0.6 |
| `DATE` of a `DATETIME` | 1.3, 0.4 | Over 120 | 2.5, 0.6 |
| `DATE`, written at +09:00 | 0.9, 0.4 | | 1.4, 0.8 |
| A different `DATETIME` in each row | 1.1, 0.5 | | 1.8, 1.6 |
| A name and a `DATE` | 1.2, 0.4 | | 2.3, 2.1 |
| `IF(at IS NULL, ...)` | 1.0, 0.5 | | 1.1, 0.5; no lookups |
| `MONTHNAME`, written under `de_DE` | 1.8, 0.4 | | 2.8, 1.4 |

Two attempts failed. In a list of tuples no number equals an ENUM, so those columns keep equalities. MySQL 5.7 and 8.0.21 spent 49 and 72 s on lists of 512 tuples, so versions before 8.4 get lists of 32.
Those take them 6 s, and the load five to six times as long as in 637b8e9.
One comparison of the whole index for each snapshot was not built, because a large table has many snapshots.

## Values that were still wrong

| Case | Outcome |
|---|---|
| A streamed cascade computed virtual columns in UTC | It uses the zones that reproduce the old value. If there is none, or they disagree on a new value that is unique or not computed on read, the table is copied again |
| Entries that no lookup identifies | The preflight and a recopy compare a sample of them with the values in the global settings, and reject a difference |
| A definition with a zero date left `ALLOW_INVALID_DATES` in the table cache | The second attempt allows only zeros, and a third all dates |
| MySQL 5.7 caches the opener's `collation_connection` | Unchanged. A test shows that any reader has the same effect |

The first version of the sample also rejected `DATE(at)` from another zone. That was wrong: the cluster computes such a column for each reader, and found the rows.

On 8.4 the sample saw a writer's `div_precision_increment` only after `FLUSH TABLES`, so that setting seems to stay in the table cache too. The migration never sets it.

The tests are in test/load/index_lookup_mysql_test.go.

## Replaced tests

Two scripts had been replaced by weaker Go tests. One test compared stored cells, but ran no search on the cluster. The other involved no cluster.
Both scripts are now in test/repro/regression, and the second compares a replica of the cluster with one of MySQL.
`testPreflightNamesEachProblem` lost its emoji label rightly: other tests require the true label, and the error without the privilege.

The replica script did not assert that MySQL's own replica differs from its primary, so it could have passed without the effect. It now does, and passes.

## The comparison reads the entries that no lookup identifies

`verify` passed when an entry outside the preflight's sample differed. Such entries cannot be matched to rows, but a covering scan returns their values.
The comparison now counts their hashes in 65,536 buckets and subtracts those of the cluster's rows. That costs one scan of the index and one of the cluster's table.
Equal multisets would be too strict, because InnoDB hides the entry of a row that changed after the snapshot if the reader computes another value. So only a surplus on the source counts.
A differing entry that is itself hidden escapes that run.

The matrix had 11 expressions and 9 kinds of key, of which MySQL accepts 76 pairs, under continuous updates. It ran on 8.4 at UTC and +09:00 through a rollback, and on 5.7 through `verify`.
It and the new Go test found two faults of the load that need no unusual session:

| Fault | Fix |
|---|---|
| With NULL in a unique index that has a prefix, a row took another row's value if any `div_precision_increment` gave it. `id / 7` loaded as 0 | A row that no lookup can find tries only the date modes |
| A virtual `TIMESTAMP` of a `DATETIME` loaded in UTC under a global zone of +09:00 | It counts as dependent on the zone, so each reader computes it. In another zone than the writer's, results now equal MySQL's table scan, not its covering scan |

Cascades in five time zones into eight child tables gave equal rows. Zones with daylight saving time were not tried.

## Stored programs

96 procedures went through `migrate check` of both this version and 637b8e9, and were then called on the cluster.

| Result | Before | After | Cases |
|---|---|---|---|
| False finding that 637b8e9 lacked | 4 | 0 | A fragment such as `'DROP '`, or a template, was checked as a statement although `CONCAT` or `REPLACE` changes it |
| Missed error 1235 | 9 | 1 | A cursor or handler declared before its temporary table; statements on a permanent table that the program creates; `CREATE DATABASE`; constant text from `CONCAT`, `SELECT ... INTO` or another variable |

The check does not apply `DROP TABLE` to a permanent table, because other branches still use it. So it misses an unsupported new definition of a table that exists.

## Collations

24 tables covered the three collations with unique, prefix, descending and partition keys. Their rows were equal after the load, the stream and the rollback. 21 of 2,232 queries differed:

| Count | Cause |
|---|---|
| 12 | `LOCATE` in `utf8mb3_general_mysql500_ci` matched `a` and half a character with `ä`. Fixed |
| 6 | MySQL's prefix index in `latin1_german2_ci` misses rows. The cluster equals MySQL's table scan |
| 3 | The documented rejection of naming a `KEY` partition |

## A prefix of the virtual column

If the only index has a prefix of the virtual column itself, SQL cannot read its entries. One outside the preflight's sample got the value in the global settings (`prefix_of_virtual_column_gets_global_settings.py`).
Without a key, a lookup for each row would be quadratic in the rows that share a prefix.
The preflight and the comparison of definitions therefore reject such a table (`TestPrefixOfVirtualColumn`). The cost is that they also reject one whose writers all had the global settings.
If another index has the whole column, the comparison reads that one.

## What remains

- A session's own `lc_time_names` still costs an index scan for each 4,096 rows. The values are right.
- After over 2,000 zero results of a generated `STR_TO_DATE`, a rollback under writes compares that table in its freeze. Rollbacks with a million rows took 2.7 s, and 6.4 s with an index on the column.
  A much larger table would time out.
