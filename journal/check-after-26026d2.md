# Independent check after 26026d2

The tester had not written the code under test. All runs were on four shared cores, unless stated otherwise.

## A slow 8 MiB entry lost its leader under the race detector

`TestEntryInTransitBeyondTheProgressTimeoutIsCommitted` failed in 2 of 12 concurrent runs with `-race -trace`. The first guess was Raft's copy of the entry in its loop. That was wrong:
the copy takes 0.14 to 0.24 s, but a blocked loop counts no ticks, and the leader stepped down six seconds later.

Both traces show the same cause. `SealFrame` checksums the 8 MiB frame, and the detector's check of that range cannot be preempted. It ran for 291 and 413 ms.
The garbage collector waited for it in `gcMarkDone`, and so did each goroutine that had to assist. Those were the followers' Raft loops or the readers of the links,
for 322 and 600 ms. The leader's loop kept counting ticks, and its election timeout is 200 ms. Stepping down was correct.

| Option | Result |
|---|---|
| Checksum in pieces | Not built. Every allocation and copy of the entry blocks in the same way, for up to 0.6 s. One of them is in the Raft library. |
| A longer election timeout | Not built. The test would take 30 s, and be less strict. |
| The same 128 delays, with chunks of 4 KiB in a race build (chosen) | 24 of 24 concurrent runs passed. |

The test was wrong only in a race build, where it measured the detector. Its timeouts and the time in transit are unchanged, and other builds still send 8 MiB.
Without the exception for an entry in transit, the race build fails too. `make test-race` skips nothing now.

## A planned leader change gave error 1180

Ten clusters on two cores reproduced the failure of `planned_transfer_fails_function_writes.py`. Stored functions were not the cause. The former leader holds new statements
during a transfer, and rejects them once it has stepped down. The follower closed its connection 100 ms after it knew the successor, so a later rejection was lost.
A round trip above 100 ms has that effect without any load.

A follower now recognizes a transfer by Raft's messages. It then keeps each link with a request in flight for up to 1 s more, which is the age that the promise covers.
A longer grace period for all changes would have delayed the failover from a paused or partitioned leader. Idle links still close after 100 ms, so a session learns of lost locks as early as before.

| Statements with 1180 | Before | After |
|---|---|---|
| 150 transfers each, on the same two overloaded cores at once | 57 | 0 |
| `planned_change_fails_writes_of_distant_follower.py`, three runs of about 165 writes | 31; 36; 38 | 0; 0; 0 |

A learner gets none of those messages, so it still closes its links after 100 ms.

## A READ ONLY transaction read half of a write

The search for siblings ran four kinds of transactions through 50 transfers. Of 916 that took two shared locks in procedures, 14 read a sum that no commit had produced.

Such a transaction has up to three parts with locks: its own scope, a lock delegate, and a transaction in the remote session. Each noticed a leader change only when it was used, or when its link closed.
A second locking read through another part then succeeded on the new leader. On a former leader this needed no particular timing: a transaction without a snapshot moved to the successor and dropped its locks.

| Cases, by the node's role, the snapshot and the two statements | Wrong answer | Error 1235 | Error 1213 |
|---|---|---|---|
| 637b8e9, only `FOR SHARE` | 2 | 1 | 3 |
| 26026d2 | 8 | 6 | 10 |
| Now | 0 | 0 | 24 |

Locks now bind a transaction to its node. It ends once its remote part is on another node than the known leader. If a local and a remote part are both open, a quorum read after each statement confirms
that the term is still that of the first lock. That costs a round trip, and also covers the re-election of the same node, which no test causes. A procedure may then send a result set before its error.
The test is `read_only_locks_span_leader_change.py`. The 50 transfers now give no wrong sum.

## The last fixes

| Fix | Tried | Result |
|---|---|---|
| Views with long column names | 22 views against MySQL 8.4, before and after `ADD COLUMN`. The 21 valid ones also through the load, the stream and the reverse stream | Four stayed wrong after the first fix, and are [fixed](definitions-of-earlier-releases.md). |
| Marking of definitions from MySQL 5.7 | A rolling upgrade of three nodes from 637b8e9, with writes under old and new leaders; with the reverse stream, and after `finish` | Upgraded nodes return the source's results once one of them has led. `CHECK TABLE` passes, as do `verify` and the rollback. |
| `DROP DEFAULT`, and indexes on `REPLACE` | 175 sequences against MySQL 8.4 and 26026d2, strict and not | No regression. Four differ; see below. |
| Warnings of moved sessions | 40 idle sessions across a cutover, and 40 across a rollback, against a direct connection | MySQL's result, or error 1152 for the 24 that read lost warnings |
| Root's first statement, the lookup of blockers, `WaitForIdentity`, trusted moves | Read only | Nothing found |
| The multiplexer | Read against the library's source; scripts with idle connections, large statements at a distance, and a rolling upgrade | Nothing found |

## Changed tests

The changes for slow links, slow disks and the multiplexer only add tests. `waitUntilWhole` no longer acts as the operator, which is stricter. The sampler ignores an error only after the run's own deadline.
The script for definitions from 5.7 is wider than before, but now waits for the marking, and always runs `finish`. The probe above covers the other path.
`auto_increment_series_across_leaders.py` matched the promise, but no longer found a rolled-back ID that one leader issues twice. It checks that again, before the first kill.

## Whole runs

| Run | Result |
|---|---|
| The shared scripts for wrong answers, and the SQL cases | 57 of 57 pass. |
| Seven of those that depend on timing, ten times each | 70 of 70 pass. |
| Takeovers of 22 MB from MySQL 8.4 and 5.7 under writes, with a leader killed in the load and another in the stream | `verify` is equal before and after the cutover. |
| Recorded histories on three nodes, from 8.4 through the proxy and from 5.7: 13,800 committed transactions, 21 faults, 5 cutovers and 3 rollbacks | No violation |

In those histories, ten writes on the source waited over 2.5 s. On 8.4 the blocking table locks were the workload's own. The four on 5.7 were not traced.

## What remains

- A planned transfer did not wait for a lock delegate, so a young transaction got 1213. Fixed later: the transfer waits for delegates, and a first locking read is repeated on the successor (`regression/planned_transfer_fails_read_only_program.py`).
- After the cutover, `verify` reports a false difference for a view that joins two derived tables naturally on a long name, one of them a union.
- MySQL rejects a strict update of the primary key of a row whose `REPLACE` key is too long. Transload accepts it.
- After a rollback, MySQL 5.7's index on a virtual column missed rows, although `verify` was equal. A leader of 637b8e9 had computed their values with the other collation, which is the probable cause.
- Nobody else has tried to break the fixes on this page.
