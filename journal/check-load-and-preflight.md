# An independent check of the load and the preflight

It covers [the readers' mode](source-table-cache.md), [indexed virtual values](indexed-virtual-values.md) and [labels](enum-labels.md).
It did not try the [check of stored programs](program-check.md) or the [new collations](own-collations.md).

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

## What remains

- An unidentifiable entry outside the sample, or written between the preflight and the copy, gets the value in the global settings (`unsampled_virtual_entry_gets_global_settings.py`).
- A session's own `lc_time_names` still costs an index scan for each 4,096 rows. The values are right.
- After over 2,000 zero results of a generated `STR_TO_DATE`, a rollback under writes compares that table in its freeze. Rollbacks with a million rows took 2.7 s, and 6.4 s with an index on the column.
  A much larger table would time out.
