# The log during a snapshot transfer

## Problem

Every peer kept the log from the snapshot's index until the receiver had caught up: 164 GB for each hour at 6,000 tx/s. Without the [throttle](pins-without-throttles.md), a transfer that outlasted that budget
was followed by a delta, which could outlast it again.

## Options

| Option | Verdict |
|---|---|
| A second log beside the staged snapshot, filled from a peer | Not built. The applier, the binlog and the witness would all need to know two logs, or an atomic exchange of them. |
| Reset the Raft log to the snapshot's index, and follow normally | Rejected. The member would count for quorums without any copy of the earlier entries. With two such members among five and two crashes, the entries between their snapshots can be on no possible leader. |
| The same, but accept an append only once the leader has announced its commit | Chosen. To Raft that is a slow link. No commit depends on the member, and its log is never newer than a possible leader's. |

Cutting the uncommitted entries off an append would make the leader probe and resend after each one. Holding the message costs at most the leader's 32 MiB in flight.

**Missed at first.** The member needs a snapshot of at least its reset index. If the source dies, a restarted voter may not know that this entry is committed, and cannot commit a later one without the member.
A running majority then waited forever. The member now announces the entry (`commit_announcement.go`). Release 89daf07a lacks that service, so a cluster in the middle of its upgrade can still wait for the source.

A member whose state is corrupt but whose log continues is unchanged: it still counts for quorums.

The peers now pin only what the receiver has not stored, bulk files included. In `TestPeersCompactTheirLogsDuringATransfer`, 2 MiB are written beside a blocked transfer with a pin budget of about 0.5 MiB, and one install suffices.

**What remains.** The receiver needs the disk space for that log, and falls back to the pin without it. It also must replay faster than the cluster writes.

## Avoiding a delta

A follower that was down for 19 minutes of the [full-size run](full-size.md) needed 18 minutes for a delta, which read 1.5 TB on both sides.
The cause was a mismatch of units: the retention was a quarter of the *compressed* state, but counted *uncompressed* entries. The 40 GB that it had missed took about 0.4 GB on disk. Both now count as stored.
The limit of 16 million entries, 44 minutes at that rate, now grows with the state.

A delta is followed by a replay of its own duration. So the log is the better way for any outage that is shorter than one read of the state, and that is about when a quarter of it has been written.

| Cheaper delta | Why it was not built |
|---|---|
| Skip the sstables that are older than the receiver | With random updates, compaction rewrites about ten bytes of the last level for each written one, so few remain after an outage that the log does not cover. |
| Keep the keys of compacted entries | It needs a random read for each key, and a second description of every kind of write. |

The sender of that delta won an election, and the stream fell 88 s behind. A sender now campaigns last, and hands over if it leads.
