# Serving a binlog

## Problem

Rollback to MySQL needs the cluster's transactions as a binlog that survives a failover, without a second fsync in each
commit, and for much longer than the Raft log is kept.

## Options

None of the rejected ones was built.

1. Encode from the Raft log at each request. Raft's compaction would have to wait a day, and encoding needs the schema
   that each transaction had.
2. Store events in the key-value store. They would be rewritten by every compaction and enlarge every snapshot.
3. Chosen: each node appends to plain files while it applies. The files are synced only before the state machine's
   durable index advances. After a crash they return to the manifest, and replay writes the rest again.

Replay must produce the same bytes, and so must every other node, or a file position would mean different things behind
a load balancer. So a file is named after its first GTID number, rotation depends only on sizes and commit times from the
log, and the state of the logical clock is part of the manifest. `TestFilesAreIdenticalAfterCrashesAndReplay` checks it
with unsynced writes dropped.

## Cost on the apply path

The logical clock hashes collation weights of unique keys, which dominated: 9.8 µs per transaction. Keys that an update
leaves unchanged are now skipped, and the benchmark takes 1.1 µs. Its row changed at the same time, so the two figures
do not isolate that gain.

## What failed

A transaction that the encoder cannot express discards the files, so that a replica gets 1236 instead of a hole. That
check also took ordinary index writes for such a transaction. The unit tests built transactions without indexes; the
first run of whole nodes showed it.

A node that is cut off from the quorum looks idle, and its heartbeats would tell a replica that nothing is missing. Each
heartbeat therefore waits for a ReadIndex.
