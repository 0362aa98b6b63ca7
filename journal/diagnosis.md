# Diagnosis

A DBA could not see who blocks whom or which statements take the time: `INNODB_TRX` and the digest table were refused, and `SHOW STATUS` had five rows.

| Decision | Chosen | Rejected, without building |
|---|---|---|
| Locks seen from a follower | A peer service that returns the leader's report | Forwarding the query: a `READ ONLY` transaction is pinned to its follower, and the process list must stay local |
| Rows of `data_lock_waits` | Conflicting holders, or else the first conflicting request | Every earlier request too: a hot row with 4,000 waiters gives 8 million rows under the lock table's mutex |
| Digest text | Computed once for each shape of the plan cache, and at `PREPARE` | Lexing each execution again. The shape's key is no digest itself: it keeps case, spaces and list lengths. |
| Columns that are not measured | Absent, so that a query for them fails | Zeros, which read as "no rows examined" |
| Slow log | A bounded queue and one writer | Writing on the statement's goroutine, which may be a worker of the event loop |

`BenchmarkStatementStatistics`, three runs on a machine with a load average above 100: recording one statement took 172 to 217 ns on one core and
65 to 74 ns of wall time with 8 goroutines on one digest, without allocations. A point `SELECT` over loopback took 79 to 318 µs, so the share is under 1%.
This measures the recording alone, not two builds; it omits one clock read for each transaction, and the lexing of statements that the plan cache does not hold.

End to end, against a build without `recordExecution`, the counters and that clock read, the shared host was the limit. Five alternating 6 s runs of one build ranged from 32 to 37 µs of CPU for each read.
Many short alternating runs gave the figures in [monitoring.md](../docs/reference/monitoring.md#cost), of which 3.7% ± 2.6% for prepared reads exceeds the target. Running both builds at once on the same two cores, at a load average above 100,
was worse: pairs differed by -10% to +8%. Profiles give at most 1.6%, but omit the clock read and any effect on caches.

An idle 8-core virtual machine did not decide it either: runs of one build ranged from 28 to 53 µs for each text read. sysbench had four cores and 16 connections for each node.
Alternating runs had 15,000 reads or 2,500 updates on the other four cores, 60 pairs over six starts. Concurrent runs shared one core for 1 s, 12 pairs over three starts; the scheduler divided it unevenly, so their rates say nothing.
The first pair of each start and workload is a warm-up and is omitted. Errors are two standard errors.

| Workload | Alternating: µs with and without | Increase | Statements/s with and without | Concurrent: increase |
|---|---|---|---|---|
| Text reads | 37.8, 36.2 | 3.7% ± 4.3% | 80,587, 83,079 | -2.3% ± 5.2% |
| Prepared reads | 43.6, 43.0 | 1.3% ± 2.9% | 69,368, 70,370 | 2.8% ± 2.8% |
| Updates | 197, 192 | 2.7% ± 8.3% | 13,461, 13,780 | -2.5% ± 4.2% |

A series of 440 alternating pairs on the same machine gave 2.9% ± 1.2%, 1.9% ± 1.2% and 0.5% ± 2.4%, in that order. Text reads have no margin.

Wrong guess: that status variables suffice for `mysqld_exporter` 0.14. Its default collectors also read `INNODB_CMP` and `INNODB_CMPMEM`, which are now empty tables.

`EXPLAIN ANALYZE` wraps the operators of a plan that is built for it alone. Counters inside the operators would have cost every statement a branch for each row.
