# The Raft log and the Raft loop

## Problem

Every commit waits for one sync on three of five nodes, so the sync is the roofline. The log must also tell a torn write from corruption, retain hundreds of gigabytes for an absent member, and never make the Raft loop wait for the disk.

## Making a sync cheap

One write and one `fdatasync` on ext4, 400 times, median in µs, two runs:

| File | 4 KiB | 64 KiB |
|---|---|---|
| Appended | 716, 690 | 1223, 887 |
| `fallocate`d | 577, 540 | 858, 598 |
| Filled with zeros first | 265, 290 | 330, 189 |
| Filled, `O_DIRECT` | 280, 290 | 367, 196 |
| Filled, `O_DIRECT` and `O_DSYNC` | 283, 240 | 321, 197 |

I expected `fallocate` to be enough. It is not: the first write to an unwritten extent still needs a journal commit. Filling halves the time, and direct I/O adds nothing, so the log uses buffered writes through Pebble's `vfs`, which lets tests drop unsynced data.

Filling doubles the bytes written, so compacted segments are recycled. In a healthy cluster the log is short and every segment is recycled. A background goroutine prepares the next one; if it is late, the current one grows and no append waits.

## Torn write or corruption

Only one batch is ever unsynced, and batches start on sector boundaries. A valid header after an invalid batch proves that the invalid one was synced, so that is corruption. A random salt in each header keeps recycled content and row data from passing as a header.

An invalid *last* batch cannot be judged from the log. I considered a commit marker written after the sync, but that is a second sync or is itself unreliable. Instead the batch is dropped, and the old-disk protocol decides whether it mattered (`old-disks.md`).

After a failed sync, Linux may keep the pages in the cache and mark them clean. A restart would read the batch and acknowledge it. Opening the log therefore writes its last batch again.

## Keeping the disk out of the loop

Raft reads `Storage.Entries` on its own goroutine, for a lagging follower and for the apply backlog. Options:

1. Read there. A cold disk then delays heartbeats.
2. Report "compacted" for uncached entries and prefetch. This needs a retry trigger and abuses the snapshot path.
3. Return placeholders that have the right index, term, type and size. Raft looks at nothing else. The peer's link loads the data just before it sends.

I built only the third. For the same reason Raft is told that entries are applied as soon as they are committed, and the applier reads the log by itself. Otherwise each campaign scans the whole unapplied backlog for configuration changes.

## Result

Five nodes on one disk, quiet machine, medians of three runs: a 4 KiB commit takes 0.65 ms against 0.40 ms for the same five syncs without Raft. The difference is two loopback hops and about six goroutine wake-ups; a profile shows only scheduler, interrupt and disk-driver symbols above 2%. 1 MiB entries reach 396 MB/s, which is 2 GB/s on the disk.

Writing the acknowledgement from the appender's goroutine, without waking the link, gained nothing measurable: 644 µs before and 650 µs after. It stayed because reads use the same mechanism.

Not built: applying on the leader before its own sync. It would hide a slow leader disk from the tail, but the applier would need entries that are not in the log yet. A leader whose disk stalls hands over instead.
