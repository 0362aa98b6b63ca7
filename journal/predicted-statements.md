# Statements that a follower answers itself

## Problem

`SELECT ... FOR UPDATE; UPDATE; COMMIT` through a follower held its lock for three round trips between the nodes, against one on the leader ([follower-round-trips.md](follower-round-trips.md)).
One of them is the `UPDATE`, whose row the transaction has already locked and read. Nothing that another session does can change its outcome.

## Options

| Option | Verdict |
|---|---|
| Execute writes on followers, and send the write set | Compared by reasoning only. Gap locks, unique checks, cascades, savepoints and a write set would live on two nodes. The target's saturation no longer needs it ([leader-capacity.md](leader-capacity.md)). |
| Answer any `UPDATE` by key before its lock is granted | It would also help `BEGIN; UPDATE; COMMIT`. But the client would believe in a lock that it lacks, and transactions would fail that InnoDB commits. |
| **Predict the outcome from the locked row, and let the leader execute the statement anyway (chosen)** | The leader stays the only place where rows change. A wrong prediction costs a rollback, never a wrong row. |

The response to a locking read carries its rows, up to 64 rows and 32 KiB. The follower runs the `UPDATE` on them as a dry run, the mechanism of [hot rows](hot-rows.md) on the leader, and answers.
It sends the statement with its outcome, and waits for nothing. The leader executes it before the session's next request, and closes the link if the outcome differs. The existing handling of a closed link then gives error 1213.

The same message ends a transaction that has only read, which saves it the round trip of its `COMMIT`.

## What is predicted

- **Only a change of one row.** "No row matched" is an answer about the data, which needs a confirmed leader. A changed row is answered without one on the leader too, because the commit confirms it.
  So a cut-off follower reveals nothing that a cut-off leader does not, and an `UPDATE` after a `REVOKE` that it has missed cannot commit.
- **No change of an indexed column,** since a new entry can wait for a gap. The leader's execution then never waits. It passes a global read lock, as if it had come first; otherwise a `ROLLBACK` would queue behind it.
- **Nothing that depends on the clock alone.** My first design sent the follower's time with the statement. That would mix two clocks in one column, which breaks leases that applications keep in rows.
  Finding time functions in a plan is unreliable, because cached constants hide them. The dry run therefore runs twice, an hour before and after the present, and both must give one column the same new value.
  A condition that holds at both times and not between them is predicted wrongly. The connection then predicts nothing for a minute, so its retry gets the true outcome.

## Result

`bench --measures hot-row --link-round-trip 1500us --application-account`, five nodes, 16 clients, the logs on one disk. Three alternated runs of 2 s, with the final balance checked. The nodes see a round trip of about 2.1 ms.

| | tx/s | Share of the leader's rate |
|---|---|---|
| On the leader | 291; 311; 306 | |
| Through a follower, before | 126; 131; 131 | 43% |
| With predictions | 164; 170; 171 | **56%** |

With three nodes of 8 cores and 64 clients, skewed `oltp_read_write` reached 545; 524; 545 tx/s through a follower and 1,134; 1,137; 1,141 on the leader, or 48%. `orders` reached 2,235; 2,320; 2,173 against
5,759; 3,625; 3,161 on a disturbed host, or 39 to 69%. Those runs were not alternated. Their writes lock rows that they have not read, and each still takes a round trip.

**The target of 70% is missed.** Two round trips remain under the hot row's lock: the previous holder's commit, and the way from the leader to the client and back.
The follower could hold an early response until it knows of that commit, which saves half a round trip with five nodes and computes to 68%. It would need acknowledgements between followers, and every read would have to wait for an entry that such a response has exposed.

## Not built: starting a transaction on its follower

The first read of a read-write transaction still runs on the leader. If the follower took the snapshot, the leader would have to keep a view of every recent index, in case a trigger or a read of a changed table needs it later.
Under a backlog it applies entries in batches and has no such views, so transactions would fail that now commit. With the predicted `COMMIT`, the latency is already the same on every node; only the leader's work for one read remains.

## Later reads of ordinary accounts

They still cost a round trip each. [The argument](follower-round-trips.md#later-plain-reads-only-for-root) holds for every design: the nodes that a read asks and those that a `REVOKE` waits for must overlap.
A read that asks only its own node therefore needs a `REVOKE` that waits for that node. The narrowest form would wait only for a silent node that has an open transaction of the affected account, and
give error 1180 after a timeout. That is still a weaker `REVOKE`, so it was not built. Checking the privilege only at `COMMIT`, as predictions do, would have revealed the rows by then.

## Tests

`TestFollowerPredictsOutcomes` compares 2,000 random statements through a follower with the leader, and forces a wrong prediction. The list transactions of `TestReadsOfForwardedTransactionsAreLinearizable` are
predicted, under partitions and a member's replacement. `planted_prediction_test.go` has five planted bugs, two of which that history must find.
