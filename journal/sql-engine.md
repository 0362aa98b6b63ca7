# The SQL engine on go-mysql-server

## Problem

A migrated application must get MySQL's answer or an error, never another answer. go-mysql-server gives us a parser, a binder, an
analyzer and executors, but its own test suites record its deviations as expected results.

## Options

1. Use it as it is, behind its table interfaces. Reading its rules showed the wrong results below.
2. Write our own binder and planner on another parser. I started this and stopped: too much to get right in the time.
3. Keep it, and drop or replace single rules and executors. This is what we do.

## Dropped rules

| Rule | Example of its result |
|---|---|
| `replaceAgg` | `SELECT MAX(id)` of an empty table returns no row |
| `replaceIdxSort` | Swaps the sides of a join to get an order |
| `applyHashIn`, `simplifyFilters`, `pushNotFilters` | Compare and fold by the library's rules: `IN` on a case-insensitive column hashes bytes |
| `validateGroupBy` | Rejects parameters, variables and `NOW()` beside an aggregate |
| `hoistOutOfScopeFilters` | Moves a condition on outer columns out of a subquery, past its aggregate |
| `pushdownSubqueryAliasFilters` | In `(SELECT b, 4 AS c FROM v) d WHERE d.b >= d.c`, compares with the column `c` of `v` |
| `replaceSubqueries` | Turns `(SELECT * FROM t) d` into a table without column ids, so that columns are matched by name |
| `optimizeJoins` | In `a LEFT JOIN b ON ... JOIN c ON a.x = c.x AND b.y = a.y`, loses the last condition |

Other rules stay, with the cases that they get wrong hidden from them: `NOT IN` (its anti join mishandles NULL), `x = (SELECT ...)` (a
semi join accepts several rows), `EXISTS` over groups or limits, and the `ON` clause of `LEFT JOIN LATERAL`.

The executors of writes are ours because the stock `UPDATE` compares Go values: it drops a change of letter case and ignores strict
mode. Stored programs are interpreted by us because the stock ones modify a shared syntax tree and have no functions.

## What found the faults

The library's 11,000 suite statements, run against real MySQL, showed almost none of the analyzer's faults. A generator of 150 lines
did. It uses three integer columns, so that every difference is the planner's. Its first 4,000 queries gave 156 different answers,
most from one fault: the binder moves a sort above `DISTINCT`, where `ORDER BY 1` then reads the wrong column.

It also finds faults of MySQL 8.4, up to three in 10,000 queries. I checked those by replacing the outer column with a constant, or by
evaluating the condition on the rows. My first attempt to avoid them, `derived_merge=off`, produced more, and I searched our code for them. Now a
different answer is asked again under three other settings.

## Join order

My first version kept the library's memo and gave it our cost function, because the stock one has no rows per key and scanned a large
table for one outer row. The memo could not be told to leave outer joins alone, and a cost cannot tell a complete alternative from one
that has lost a condition. So `access.chooseJoin` flattens the tree into inputs and conditions, as MySQL does, and orders them
greedily from up to six first inputs. It needs about 450 lines, and removed the cost function and the conversion of the memo's lookups.
A lookup now uses the same range builder as a `WHERE` clause, so it can combine join columns, constants and inequalities.

## Costs

`BenchmarkStatement` on 100,000 rows like sysbench's, on a shared machine with a load average of about 40 on 32 cores:

| Statement | Time | Per row |
|---|---|---|
| Scan of the primary index, all columns sent | 50 ms | 0.5 µs |
| Scan with a filter on two columns | 68 ms | 0.7 µs |
| Join by primary key | 511 ms | 5 µs for each lookup |
| 100 rows of a secondary index, each fetched | 846 µs | 8 µs |
| The same from the keys alone | 291 µs | |
| Point read with a cached plan, and without | 10 µs, 77 µs | |

Hence a lookup costs 8 scanned rows and a fetched row of a secondary index 6. The costs of sorting and hashing are estimates.

`GROUP BY` over a table was 2.7 times slower than MySQL. Decoding small decimals without text and reusing the scan's row took it from
9 to 7 allocations for each row, and the next run gave 1.6. The machine's load differed between the runs, so the gain itself is
uncertain. The rest is spread evenly over Pebble's iterator, boxing values and the accumulators; going further needs batches of typed
columns or a parallel scan.
