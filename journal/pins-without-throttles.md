# A minority never slows the majority

## The throttle for a pinned log

Every node pins its log while a member receives a snapshot. From 75% of the pin's budget on, the leader slowed all writes, down to 64 KiB/s, and the release at 125% was then weeks away.
A node that died during its rebuild cut the rate from 1,106 to about 10 tx/s for nine minutes, and the status showed only `unreachable`.

The first plan was to throttle only if a quorum needs that member. But such a member holds the commits back by itself, so the throttle only ever served a minority, and it was deleted.
The budget grew from a half to three quarters of the free space, less the disk's margin and the pinned binlog: a rebuild can be repeated, and a purged binlog ends the rollback.

On a loaded host, the slowest 10 s were then 797 of 950 tx/s with a dead receiver, and 808 of 837 with a slow one. Without a rebuild they were 855 of 983.

Trap: after a release, the member's report pinned the log again at the compaction point, which helped nobody. A released pin now stays released until its index changes.

**What this costs.** The throttle guaranteed that a rebuild ends. Now a member whose transfer outlasts the budget continues with a delta, which reads all data on both sides and can outlast it again.
The status says so. The remedy is a receiver that stores the log during its transfer, which is not built.

## Another sender

The receiver discarded all that it had staged when its sender stayed away. Now it removes the missing sstables from the staged manifest, or applies the patches that it has, and uses the result as the base of a delta.
With the sender killed at 80%, the snapshot was installed after 26 s instead of 53 s; an undisturbed transfer takes 19 s.

Pebble lists only tables whose files exist, even without its consistency check, so the missing ones get empty placeholders first. The files that are no sstables now travel first.

This saves the network and the receiver's writes. It saves no time where the disks are the limit, since a delta reads everything on both sides.
Only a transfer in key order could skip the ranges that it has, and the log would then have to be replayed over ranges of different ages.

## The binlog

A rebuilt node copied the whole binlog from the first listed member at 389 MiB/s, and was not ready meanwhile. It now asks in the snapshot's order, at a quarter of `--snapshot-rate`, or at all of it for a client that waits.
Pausing between files was rejected: a burst of 128 MiB on two of three nodes would delay commits.

The old source's position is a replicated record, so its pin holds while that source is down and under a new leader. It is recorded 3 s after it was read, by when a source without a sync at each commit has stored it.

## Tables without a key in the binlog

Each transaction that touched one was a barrier, so the old source applied 4 to 15% of its rate as the primary. A replica starts a transaction only after all up to its `last_committed`, so two slots for each table suffice:
an insert follows the last update or delete, and those follow the last change. On a loaded host the old source then applied all of the 494 tx/s that it was offered, which was half of its rate as the primary.
Concurrent inserts may now get another physical order on the old source, as they may between any two runs on a primary.
