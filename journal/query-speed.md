# The speed of queries

## Problem

The benchmark's four queries were 1.4 to 3.9 times slower than MySQL. To find worse gaps, I timed 67 other statements beside MySQL 8.4:
shapes of TPC-H and TPC-C, short queries of applications, and sysbench's ranges, on 60,000 orders with 241,000 items and on 200,000
sysbench rows. The script alternated the servers and compared their rows. 19 statements were over 19 times slower, all through their plans.

Other jobs kept the 32 cores at a load average of 40 to 110. Each figure is the median of 2 to 40 runs, and a ratio can move by half
between runs. So only the large factors below are certain.

## Plans

Times are multiples of MySQL's in the same run, before and after only these changes.

| Change | Statement | Before | After |
|---|---|---|---|
| Pass a requested order through a view | Last 10 rows of a view that joins | 257 | 1.1 |
| Pass it through `DISTINCT` and `GROUP BY` | `DISTINCT k ORDER BY k LIMIT 10` | 259 | 1.2 |
| Evaluate a joined view for each key | `LEFT JOIN` of a view that joins | 145 | 0.9 |
| Copy conditions past `GROUP BY` and `UNION` | One key of a grouped view; of a union | 88; 79 | 1.7; 1.3 |
| Read one entry for each group | `MIN(id), MAX(id)`; `MAX` for each status | 166; 30 | 1.3; 1.1 |
| Read each index of an `OR` | `id = ? OR k = ?` | 91 | 1.5 |
| Derive join keys and filters from an `OR` | TPC-H Q19 | over 65 | 1.5 |
| Apply a filter's selectivity to its lookups, and stop at a semi join's first match | TPC-H Q9; Q22 | 30; 19 | 5.7; 3.9 |
| Plan a join for the rows that `LIMIT` needs | Last 10 orders with their customers | 11 | 1.0 |
| Let the operand of `=` stand for a string in the index | `COUNT(*) WHERE status = 'F'` | 13 | 3.3 |
| Look up the first values of `IN` | `id = ? AND id NOT IN (SELECT ...)` | 59 | 1.0 |
| Skip scan | An equality on the second part | 30 | 2.0 |

For joined views I considered merging their tables into the outer join, as MySQL does. That cannot keep computed columns on the
nullable side of an outer join, or groups. Evaluating the view for each key covers both: joining one customer to a grouped view takes
1.3 ms, against MySQL's 120 ms. It does not let the join start inside the view.

`IN` cannot know how many values it will test, so it looks values up until that has cost as much as the set, and then builds the set.

## Execution

Counting keys takes about 200 ns each on this machine, nearly half of it in Pebble's merging iterator, which is about what MySQL needs for
a whole narrow row. So one core cannot beat MySQL on a scan, and the iterator bounds the gain of more cores at about 3.

| Change | Statement | Before | After |
|---|---|---|---|
| Reuse Pebble's iterators within a statement, with a join executor that allocates no rows | TPC-H Q5; a correlated `MAX` | 3.3; 1.8 | 2.4; 1.2 |
| Prune columns in statements with subqueries, which the library skips | TPC-H Q18; `NOT IN` | 3.4; 2.6 | 1.9; 1.2 |
| Subtract the rows that leave a frame | `SUM` over 200 preceding rows | 13 | 1.2 |
| An unstable sort for windows | `ROW_NUMBER` for each customer | 4.0 | 2.8 |
| Copy plain text of `LOAD DATA` in runs | 100,000 rows | 2.6 | 1.8 |

### Parallel scans

Splitting a range by keys needs split points, which only whole sstables give, and merging of aggregates, which changes sums of doubles.
Instead workers take turns to copy batches from one iterator, and fetch, decode and filter them in parallel. Rows keep their order. A
row that warns or fails is left to the statement, so diagnostics are those of a sequential scan.

| Statement | Sequential | Parallel | MySQL |
|---|---|---|---|
| TPC-H Q12 | 463 ms | 172 ms | 104 ms |
| TPC-H Q6 | 220 ms | 106 ms | 53 ms |
| `LIKE '%...%'` | 68 ms | 36 ms | 29 ms |
| `GROUP BY k % 100` | 180 ms | 112 ms | 71 ms |
| 10,000 rows through a secondary index | 76 ms | 57 ms | 59 ms |
| Sum over a primary key range | 57 ms | 57 ms | 37 ms |
| `COUNT(*)` | 79 ms | 89 ms | 45 ms |
| `LIMIT 100000, 10` | 28 ms | 35 ms | 24 ms |

The last two only pay for the copy, so such scans stay sequential. The gain is latency, bought with processors: the workers of all scans
are limited to half of them. I did not measure its effect on the throughput of a saturated node.

## Data beyond the block cache

With 20 million rows and `--memory 1GiB`, `oltp_read_write` was only as fast as Group Replication. I profiled one node with 4 million rows
(825 MB), `--memory 256MiB`, uniform keys and 16 clients, with the files in the page cache.

Wrong guess: block misses. Reading and decompressing blocks took 13% of the CPU time of `oltp_read_only` and 7% of `oltp_read_write`.
In the latter, marking took 29% and write barriers 7%. The live heap was 130 MB and the collector's goal 140 MB, because the runtime's
own memory and the long-lived objects came out of the half that storage left. Storage now gets half of the heap limit less 64 MiB.
Alternating runs of 5 s, at a load average of 60:

| Storage share | tx/s | CPU ms for each | Collections |
|---|---|---|---|
| 94 MiB | 462, 533, 648 | 8.4, 9.6, 10.1 | 95, 114, 147 |
| 62 MiB (kept) | 764, 852, 845 | 5.9, 7.6, 7.8 | 51, 60, 61 |

At 1 GiB the share falls by only 7%, so this does not explain that benchmark, which I did not reproduce. The smaller memtables' cost in a
long run of writes was not measured.

## Remaining gaps

| Statement | Multiple | Cause |
|---|---|---|
| TPC-H Q9, Q5 | 2.4 to 4.2 | A `LIKE` that keeps 1.5% is guessed at 10%, so the largest table is scanned. Sampling rows would correct that. |
| TPC-H Q22 | 2.1 to 3.6 | The comparison with an uncorrelated subquery stays above the anti join, which then also looks up the rows that it would reject. |
| `UPDATE` of 100,000 rows, `DELETE` of 40,000 | 2.3 to 2.8 | Spread over locks, the write set and the apply. A later `UPDATE` of 100,000 rows took 1.3 to 1.9; a tenth of it reads each locked row again. |

TPC-H Q1 took 3.3 to 5.6 while `DECIMAL` used big integers. Since small decimals need no allocation, it takes 0.9 to 1.2 on 240,000 rows.

## The benchmark's queries on a busy host

`make bench BENCH_FLAGS="--measures queries --peers mysql --nodes 1 --buffer-pool 1G --redo-log 128M"` times single statements
on 250,000 narrow rows. These are three runs on 32 AMD EPYC cores that other jobs kept at a load average of 50 to 100, so only the
ratios carry over. Transload uses up to five cores for a scan, and MySQL one.

| Query | Transload, ms | MySQL 8.4, ms | Ratio of medians |
|---|---|---|---|
| Primary key range, half the table | 81, 89, 91 | 82, 87, 93 | 1.0 |
| Secondary index range, 5% of the table | 27, 34, 96 | 56, 59, 70 | 0.6 |
| Join with `GROUP BY` | 91, 130, 169 | 108, 110, 118 | 1.2 |
| `GROUP BY` over the table | 163, 178, 185 | 212, 224, 235 | 0.8 |
