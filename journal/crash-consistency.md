# Crash consistency without a second write-ahead log

## Problem

The Raft log is already synced, so Pebble's own log would double the writes. Without it, Pebble must
still come back as a prefix of the Raft log, across batches, ingestions and snapshot installation.

## Design

- A batch ends only at an entry boundary and includes the applied index. An ingestion includes a small
  sstable with the same metadata.
- Parallel apply was rejected. Splitting an entry over concurrent batches lets a flush fall between them,
  and Pebble has no public way to order concurrent batches.
- Installation builds a second database directory and moves a marker file. Views of the old one stay
  valid until they close.
- The binlog is derived at apply, and entries below the flushed index are never replayed, so it must be
  synced before a flush completes. Pebble flushes when it chooses. Its `FlushBegin` event holds the
  database mutex, so the hook is in the file system: the creation of a flush's output file.

## What the tests found

The crash tests clone the file system before every operation that changes it, keeping 0%, 50% and 100%
of unsynced data, then open each clone and compare its hash with that of the log prefix it claims.

- Pebble creates the marker that names a new manifest before it syncs the directory. One image in
  several thousand kept the marker and lost the manifest, and the database could not open. It appeared
  only in a run under the race detector, whose timing drew different images. Reading the code showed the
  mirror image too: the old marker is removed before the new one is durable. The file system wrapper now
  syncs the directory before both.
- Pebble's sstable writer refuses an unsorted key and then completes the file without it. `TableWriter`
  now keeps the error.
- Two hangs looked like a swallowed fsync error. Both were `MemFS.Link` taking a read lock twice against
  `CrashClone`. A first guess, a race in the test's fault counter, was a real flaw but not the cause.

| Planted bug | Result |
|---|---|
| Metadata in a batch after the rows | Caught |
| Binlog not synced before a flush | Caught |
| Checkpoint without a flush | Caught |
| Ingestion without a flush | Not caught, and not a bug here: the metadata sstable always overlaps the memtable, so Pebble flushes by itself. The explicit flush stays, so that nothing depends on it |

## Entries that would stop every member

Pebble refuses overlapping files, and a committed entry cannot be skipped. The leader therefore reads the
bounds of each file before it replicates it, and refuses overlaps and metadata keys at submission.
