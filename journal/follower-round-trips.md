# Round trips of a transaction through a follower

## Problem

With 1.5 ms between the nodes, a transaction through a follower ran at a fifth to a third of its rate on the leader. One client's latencies showed why:

| Round trips | On the leader | On a follower, before | Now |
|---|---|---|---|
| First plain read | 1 | 2 | **1** |
| `SELECT ... FOR UPDATE` that does not wait | 1 | 2 | **1** |
| Plain read of a changed table, not as `root` | 1 | 2 | **1** |
| Later plain read in READ COMMITTED | 1 | 2 | **1** |
| Repeated plain read of a table in REPEATABLE READ, as `root` | 0 | 1 | **0** |
| The same as any other account | 1 | 1 | 1 |
| A write that changes a row | 0 | 1 | 1 |
| `COMMIT` | 1 | 2 | 2 |

## The follower proves the term (kept)

A read needs a quorum that was in the leader's term at some time after the statement began ([read-index.md](read-index.md)). The leader asked for it after the
request had arrived. But the follower has the statement half a round trip earlier, and its own term is exactly what it would answer to a probe.

- **Up to three voters.** The request carries the follower's term and member id. The leader counts them like a response, by its own configuration, so a learner, a removed member or
  a fourth voter makes it probe as before. Nothing is left to check on the follower.
- **More voters.** For a query that cannot commit, the follower joins its own next round of probes when it sends the request, says so in the request, and holds the response until that
  round has confirmed the same term. If the round fails, it closes the link, and the transaction gets error 1213. It makes that promise only while its last round reached a quorum, so a follower
  that hears only the leader keeps working as before.

The first design had the follower check its term when the response arrives. That needs a buffer for streamed results and a way to take back a statement. Evidence from before the request needs neither.

The proof is for the start of one statement. A `CALL` gets none, because its later statements must see later commits. A lock wait discards it, for the reason in [hot-rows.md](hot-rows.md).
A locking read also no longer waits for the apply of the commit index, since it reads the pending state.

## Later plain reads: only for root

Such a read needs no quorum for its rows. It asks for one so that an acknowledged `REVOKE` stops it. These three cannot hold together without a clock:

1. A read sends no message.
2. No read that starts after the acknowledgement of a `REVOKE` uses the privilege.
3. A `REVOKE` is acknowledged while one node is silent.

A node that is cut off cannot tell a run with a `REVOKE` from one without, so by 1 it answers in both. The leader cannot tell that node from a dead one, so by 3 it acknowledges.
DDL gives up 2: it skips a silent node, whose readers keep a consistent snapshot. For accounts, `follower_transaction_uses_revoked_privilege.py` and `open_transaction_reads_after_revoke.py`
require 2 in exactly that case. So applications still pay the round trip, on the leader too. What would remove it:

| Option | What it gives up |
|---|---|
| A lease: a confirmation covers the reads of the next 250 ms, and an account statement waits 1 s for a silent node, as it does already | 2, if the node's clock stops during a partition. It would then expose only a snapshot from before the `REVOKE`. |
| An account statement fails with error 1180 while a node is silent | 3 |
| The rule of `local` reads | 2, until the node notices that it has no leader |

`root` was already exempt on the leader, and is now on a follower too. That helps benchmarks and operators, not applications. The refresh had also kept the follower's catalog current, which I
had overlooked at first. So the exemption covers only plans that read nothing but stored tables, whose definitions the metadata locks protect. Any other plan, or an error, refreshes and is planned again.
So does the transaction's first read of each table on that node. Without that, a lagging follower read a table after its `DROP` or `TRUNCATE` was acknowledged, which an independent check found.
Refreshing only for the names that DDL has marked would leave the same hole on a node that was silent during the DDL.

## COMMIT in one round trip (not built)

With three voters, a follower that has synced an entry, and hears that the leader has synced it too, knows that it is committed. It could answer half a round trip before the leader knows.
A read on the leader in that interval would use a commit index without the entry, and miss an acknowledged write. Every read would have to wait for the leader's uncommitted entries instead, which
costs three reads what it saves one commit at the target's mix. With five voters the follower would also need another's acknowledgement, at 1.5 round trips. No lock is held during a commit, so no rate depends on it.

## Hot rows

The rate of one row is the inverse of the time for which its lock is held. With a round trip of about 2 ms as the nodes see it:

| `FOR UPDATE; UPDATE; COMMIT` | Under the lock | Limit, tx/s | Measured |
|---|---|---|---|
| On the leader | The previous holder's commit | 500 | 362 |
| Through a follower | That, the response, the `UPDATE` and the request of the `COMMIT`: 3 round trips | 167 | 141 |

The changes above do not move it, because a queued statement already used the previous commit as its confirmation. Reaching 70% of the leader's rate needs the lock to stay on the follower
from one of its transactions to the next, which is the execution of writes on followers. [Predicted statements](predicted-statements.md) later removed one of the three round trips.

## Result

`bench --link-round-trip 1500us --through-follower`, on tmpfs, with 8 cores for the leader and 3 for each follower. Three alternated runs of 3 s, in tx/s.

| Workload | Nodes | Account | Before | After |
|---|---|---|---|---|
| Skewed `oltp_read_write`, 16 clients | 5 | `root` | 220; 220; 214 | 448; 426; 424 |
| The same | 3 | Other | 233; 238; 239 | 241; 244; 246 |
| TPC-C, 8 clients | 5 | Other | 118; 126; 123 | 140; 138; 142 |
| The p99 of its New-Order, ms | | | 184; 151; 184 | 122; 117; 122 |
| `hot-row`, 16 clients | 5 | `root` | 141; 141; 142 | 136; 141; 141 |
| On the leader: skewed `oltp_read_write` | 3 | `root` | 1,463; 1,425; 1,473 | 1,445; 1,417; 1,456 |
| On the leader: TPC-C, 64 clients, no delay | 3 | `root` | 2,953; 3,230; 3,003 | 2,947; 3,187; 3,006 |

The first row precedes the refresh at each table's first read. With that refresh, one client at a round trip of 10 ms went from 3.92; 3.94; 4.02 to 7.92; 8.19; 8.24 tx/s.
The last row is the only one that isolates the locking reads' wait for the apply, and it shows no gain: with 8 cores the apply is rarely behind. TPC-C's final check exceeded the time that
I had allowed for the run, with both builds. The other workloads' checks passed.

**Tests.** `TestReadsOfForwardedTransactionsAreLinearizable` records histories with three and five nodes, under partitions, a paused minority with the leader, and a member's replacement.
`planted_term_proof_test.go` has seven planted bugs, two of which that history must find.
