# Partitions

## Problem

A partitioned table was a plain table with bounds in its definition. With `PRIMARY KEY (id, created_at)` and no index on the date, which MySQL's pruning makes
unnecessary, a date range scanned the table. The nightly `DROP PARTITION` rewrote it, even for an empty partition, and held up the stream meanwhile. `EXCHANGE PARTITION`
on the source caused a new copy of both tables, and `PARTITION (p)` was refused.

## Options

| Option | For | Against |
|---|---|---|
| Physical partitions: index IDs for each partition | `DROP` and `EXCHANGE` in constant time, space returns at once, and a partition is read sequentially | Cursors, gap locks, the stream's row lookup, and the key ranges of the load and verify all assume one key range for each index. Every writer must evaluate the partitioning function, so an error in it hides a row. A lookup by `id` probes every partition. Stored tables need a rewrite. |
| A partition number as the first key part | One ID for each index; `DROP` is a range deletion | The same, and `EXCHANGE` still copies |
| Mark a range as dropped, and delete its rows in the background | `DROP` in constant time | Every reader, unique check and verify must filter. After `DROP` or `TRUNCATE` new rows may enter the same range, so each row needs a generation. |
| A hidden functional index on the partitioning expression | Exact for any expression | A condition on the column must be mapped to the function. Keys of a `TIMESTAMP` serve only UTC sessions, and the load evaluates SQL for each row. |
| A hidden index on the column (chosen) | No new key layout. The load, the stream, verify and the planner see an ordinary index, and an existing one is reused. A range is exact, not rounded to partitions. | One more entry for each row. Whole partitions are read by row lookups, and removed by tombstones. |

Only the last was built. The others were rejected by reading the code, so they have no figures; MySQL's stand in for physical partitions.
If dropping partitions of many millions of rows becomes a bottleneck, physical partitions are the only option here that removes it.

## Gains

2,000,000 rows in 20 partitions, one run of each version on 12 prioritized cores of a busy host, in ms. [partitions.md](../docs/reference/partitions.md) compares with MySQL.

| Change | Statement | Before | After |
|---|---|---|---|
| The index | Range of a day | 884 | 8.9 |
| The index | Range of a month | 914 | 120 |
| The index | Inserting all rows | 49,847 | 50,508 |
| Tombstones in place of a rewrite | `DROP` of an empty partition | 3,327 | 4.9 |
| The same | `TRUNCATE` of 100,000 rows | 2,382 | 310 |
| The same, including a memtable flush | `DROP` of 100,000 rows | 1,927 | 1,459 |
| Moving the rows | `EXCHANGE` of 100,000 rows | Refused | 492 |

The cost of the index in a load was not measured. Half of the time of a month's range is the lookup of each row.

## Traps and wrong guesses

- `TO_DAYS` is not monotonic. It is NULL for 2024-03-00, which therefore belongs to the first partition, and 2024-02-31 belongs to March. The ranges are supersets, and the function itself
  decides for each row. Without these two corrections, `TestPartitionsHoldTheRowsOfMySQL` fails.
- The first partition thus has one large range and dozens of empty ones. The planner extrapolated from a sample that always has the first, and scanned the table: 3,075 ms.
  It now measures that range by itself.
- Range deletions for runs of consecutive primary keys would save tombstones, but could cover a row that a concurrent writer inserts for another partition. Not built.
- `EXCHANGE` looked safe to replay on the old source. MySQL 8.4 rejects it with error 1731 after an instant `ADD COLUMN`, which no definition shows.
- MariaDB's 39 usable partition test files found that `EXCHANGE` of a subpartitioned table must fail. So must a function such as `TO_DAYS` of a `TIMESTAMP`,
  with which the session's time zone would decide which rows a `DROP PARTITION` deletes. About 100 other definitions there, mostly with MyISAM, are accepted here and not in MySQL.
