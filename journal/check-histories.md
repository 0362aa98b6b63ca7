# Independent check of histories after 637b8e9

The tester had not written the fixes under test.

## Recorded histories

An external checker had clients append unique tokens to lists, while an operator repeated cutover and rollback under faults. It requires that each acknowledged token occurs once,
that each read is a prefix, and that the dependency graph has no cycle. It found all eight damages that were planted in one clean record.

| Commits `0ba2a418` to `1e199e56`, four shared cores | |
|---|---|
| Runs of 90 or 120 s | 14: eight on three nodes, six on five |
| Sources | 11 with MySQL 8.4, six of them through the proxy; three with 5.7 |
| Variants | Rapid switches, repeated loads under DDL, snapshot transfers, planned changes, no option file, a rolling upgrade from 637b8e9 |
| Transactions that succeeded, failed, and had an unknown outcome | 798,465; 94,646; 1,885 |
| Faults and operator actions | 646 |
| Cutovers and rollbacks | 65; 51 |
| Violations and stuck switches | 0 |

Another 29 switch commands failed, nearly all on a broken connection to the source, or on the 15 s timeout for the catch-up or comparison. Every run ended with two successful switches.

In 53 cases a write on the source waited over 2.5 s, which P10 forbids if the cluster is the cause. Five runs therefore sampled the source's metadata locks.
Every table lock that blocked for 2 s belonged to the workload. The waits of the other runs, and those on 5.7, were not traced.

## Probes

| Fix | Tried | Result |
|---|---|---|
| Outcome after an implicit commit | 20 statements through the proxy at a cutover, at a rollback and on a follower that reaches only the leader. 520 sessions, half with a 637b8e9 leader | No committed row had 1152, 1213 or 1290, and no acknowledged one was missing. |
| Locking read across a rollback | 14 forms on the leader and a follower: ranges, gap and unique-key waits, and writes to a second migrated database or a temporary table | A consistent sum or 1213. A 637b8e9 leader gave half a transaction in 7 of 28, so the probe can fail. |
| The same across a cutover | Shared locks and locking subqueries | 1213 |
| Locking subqueries in a READ ONLY transaction on a follower | Keyed, keyless and partitioned tables, beside the stream, writers and `ALTER TABLE` | A consistent sum or 1213; 1235 with a 637b8e9 leader |
| Root's replaced password on a partitioned node | 24 statements, with the partition ending after 0.3 s and 3 s | Only `ANALYZE TABLE` succeeded. No row was written. |
| Counts through the proxy | 2,400 random statements against a direct connection, then the prepared statements of 60 sessions after a cutover and a rollback | **10 wrong values of `ROW_COUNT()`**, now [fixed](bugs-proxy.md#proxy-changes-counts-and-pending-state) |
| GTID reports | 13 statements on the leader and a follower, against `gtid_executed` | Equal. The other [trackers](gtid-tracking.md) were missing, and now exist. |

## What remains

No loss or wrong answer is known from these checks once every node is upgraded. They did not cover seven nodes, slow disks, power loss or thousands of connections.
A write to an unmigrated database across a rollback could not be set up, because the cluster rejects such a database while the old source follows.
The tester wrote the two fixes above, and nobody else has tried to break them.

## After the renames and the new multiplexer

Two more strict runs on three nodes found no violation: one from MySQL 8.4 with the proxy, and one from 5.7. They had 75,447 committed transactions, 10 cutovers and 8 rollbacks,
under kills, transfers and partitions.

At a load average near 190, two regression scripts failed once each. `proxy_move_resets_row_count` exceeded the second for which a proxied session keeps its warnings;
`open/answers/idle_proxied_session_loses_warnings.py` shows that without load, also on `637b8e9`. `planned_transfer_fails_function_writes` got error 1180 three times in 15 transfers. That is not traced.

`aborted_cutover_ends_unrelated_transaction` failed in three of four runs. Overload was a wrong guess: the loop's own deadline cut off its last lookup of the blockers,
and a failed lookup ends all old idle transactions. The lookup now has only its own timeout of 250 ms.
`auto_increment_series_across_leaders` failed once because it also counted the IDs of uncommitted rows, which a new leader may repeat. It now counts committed rows, as the promise does.
