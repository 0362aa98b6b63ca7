# Long writes and many counters at a cutover

## A long write

`super_read_only` waits for the running writes, and all new ones wait behind it. Each try gave up after 1 s and was repeated at once.
Beside one `UPDATE` of 45 s, the source therefore committed 490 of 1,000 tx/s until the cutover timed out.

| Option | Verdict |
|---|---|
| Longer pauses between the tries | It only dilutes the stalls. |
| Classify the process list by the first token | It misses `SELECT ... FOR UPDATE` and `LOCK TABLES`, and would wait for writes to temporary tables, which block nothing. It is used after a failed try, on sources that hide metadata locks. |
| List the holders of the global intention lock | Chosen. They are exactly the sessions for which the fence waits. Those that wait for a row lock are left out, because the fence interrupts them. |

Now the source keeps 1,000 of 1,000 tx/s, with a longest gap of 0.07 s, and the error names the connection.

Waiting until no long write runs would never fence a batch job whose statements follow each other without a gap, whereas blind tries did, at about every second statement.
So a try also begins 0.6 s before a statement reaches the duration of its predecessor. A batch with irregular durations can still outlast the timeout.

The first version waited for every write of one second, also before the first try. The process list counts ticks of the clock, so that included arbitrarily short writes, and proxied clients are already held by then.

## A word in a running statement

Any running statement with `create`, `alter`, `drop` or `rename` in its text voided the proof that no DDL had run, so the freeze compared all definitions: 3.7 s for 20,000 tables.
The first token now decides, and a void proof is renewed once before the freeze.

Still open: `CREATE TEMPORARY TABLE` counts as `Com_create_table`. An application that runs it all the time gets that comparison, and a read of all counters, in each freeze.

## The counters

An equal `COUNT_WRITE` proves nothing if an instrument was off for a moment. So the freeze also read the counters of all cached tables, or of all tables after any eviction from that cache, which is the normal case with 20,000 tables.

| Option | Verdict |
|---|---|
| Read them after the freeze | It would notice the same, but after the first inserts. |
| Look for the `UPDATE` of an instrument in the statement digests | Prepared statements have none. |
| `LOCK TABLES ... READ` on the five tables that control the instruments | Chosen. The holder gives way to a waiter, and the freeze then reads as before. |

A rollback asked the source for the counter of each table that was written since the last pass. Now a stored row with the counter's last value answers that, except on MySQL 5.7, where an `UPDATE` advances no counter.

## Results

MySQL 8.4 with 20,000 AUTO_INCREMENT tables and three nodes, on 16 cores of a quiet machine. Both versions ran side by side. Clients inserted 1,000 rows a second into all tables, with skew, and without the proxy.

| Seconds | 89daf07a | Now |
|---|---|---|
| Counters in the freeze of an idle cutover | 0.74 | 0.54 |
| The same under traffic | 1.91, 1.46 | 0.78, 0.80 |
| Longest gap of a cutover | 2.39, 1.78 | 1.17, 1.23 |
| Longest gap of a rollback | 8.19, 2.96 | 6.54, 5.42 |

## What remained

| Cause | Change |
|---|---|
| Before a rollback's freeze, `ALTER SCHEMA ... READ ONLY = 0` blocked the applier for 6 s and emptied the table cache. The freeze began at once, with 6,000 transactions of lag. | The rollback waits for the applier again. |
| A rollback raised each counter that lagged only by rows still in the stream, with an `ALTER TABLE` that stalls the applier. | It omits a counter whose last value is in a stored row. |
| MySQL computes each row of `table_io_waits_summary_by_table` by a pass over all open handles: 0.27 s on a quiet host, 1.5 s on a busy one. | `objects_summary_global_by_type` takes a third to a seventh. It also counts reads and locks, including the one with which the cutover opens a table. |
| Opening the written tables took up to 1 ms each. | Those in `table_handles` are skipped, and the passes before the freeze continue while they shrink. |

These are single runs on eight cores of a host with a load average of 70 to 200, at the same 1,000 inserts a second.

| Seconds | Before | After | After, with data in memory and `table_open_cache = 40000` | Then with the default cache and 2,000 connections |
|---|---|---|---|---|
| Cutover | Gap 1.97 | Gap 1.49, before the last change | Gap 1.98 | Freeze 2.6, without writes |
| Rollback | Gap 6.23 | Gap 4.81, before the second change | Gap 0.24 | Freeze 0.36 |

The third column also removes the disk, so it does not isolate the changes. The connections of the last column were not proxied.
The cutover shows no clear gain: the cheaper table also passes over all handles for each open table.

At 90% of the rate that it had as the primary, the old source fell behind:

| Log table | Primary, tx/s | Cluster | Applied | Rollback after 35 s |
|---|---|---|---|---|
| No key | 3,081 | 2,773 | 2,172 | Took 20 s, with a gap of 0.33 s |
| Key | 3,626 | 3,266 | 1,778 | Timed out after 30 s |

It shared the eight cores with three busy nodes then, and not as the primary, so this needs separate machines.

## What stands in the way

The counts of `performance_schema` are the only evidence of a rolled-back insert, so the freeze still reads one row for each table. Reading the counters after the freeze would hold each table's first insert until then.
The counters of the tables that were written in the last second must be read too. MariaDB has no such counts, so its freeze reads every counter.
