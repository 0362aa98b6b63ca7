# Compressed logs

**Problem.** Half of a node's writes were its two logs: for a freight transaction 9.9 KB of Raft entries, up to 6.5 KB of zeros for new segments, and 14.1 KB of binlog.
A day of binlog at 6,000 tx/s needed 7.3 TB.

## Gains

Bytes at the device for each freight transaction, each step added to the one before. One node with 200 MB at the start, 2,000 tx/s, 60 s after a warm-up of 70 s,
one run each on a busy host: `MEMORY=5GiB WARMUP_SECONDS=70 bench/limited-disk.sh`. The LSM of so little data writes about 5 KB; that of 1.5 TB writes about 30.

| Step | Written, KB | CPU, µs |
|---|---|---|
| `89daf07a` | 36.9 | 725 |
| Recycle 24 segments | 29.4 | 729 |
| Compress entries | 22.9 | 738 |
| Compress the binlog | 12.7 | 793 |

With `--memory 3GiB`, recycling gained nothing (30.5 and 31.0 KB), probably because a smaller memtable releases few segments at once.
A single node pays for the compression of entries; the leader of a cluster paid for it before.

## Raft entries

The leader already compressed each entry for the network, and every member stored the original. It now compresses once, in `Propose`.

| Option | Result |
|---|---|
| A flag in the entry's own version byte, decoded by `logentry.Decoder` | The batch limits of apply would count compressed bytes, so 1 MiB could become gigabytes |
| **Version 2 of the consensus payload** | Apply gets plain entries. The proposal window and the batch limit count decompressed bytes. |

**Wrong guess:** that the retention and the replay limit could count stored bytes. Both stand for the work of applying the log, and rows of repeated bytes compress a thousandfold.
A restart could then replay 500 GB. The index therefore keeps the saved KiB of each entry, in 4 more bytes. Only the budget of a pin counts disk space.

Up to 24 compacted segments await reuse instead of 4. The additional ones are removed within a second when the free space is under eight times their size.

## Binlog files

Names, positions and the bytes in the protocol had to stay. The writer also fills in a large transaction's GTID event last, and a repair overwrites events.

| Option | Result |
|---|---|
| MySQL's transaction payload events | Other bytes and positions for every reader; MySQL 5.7 cannot read them; single transactions compress 2.3 times instead of 3.9 |
| A compressed block at a fixed offset of a sparse file | Needs no index, but rewrites the last block in place, which a power loss can tear. The saving depends on the file system and on how a file is copied. |
| Sequential frames | The late GTID event and each repair need a rewrite of the file |
| **Frames that name their position; a later one overrides** | Every write is an append. Opening a file reads one page for each 256 KiB. |

- Streams and the writer share one object for each open file, and read its write buffer. A replica at the end of the log therefore changes no stored byte.
- The manifest has the stored size, so recovery overwrites whatever a crash left behind it.
- One wrong byte now costs a frame instead of an event. The repair is unchanged: it patches events by position, so it works with a peer that stores plain files.
- After a corrupt header, the scan searches for the next one. A header's checksum covers its offset, so a frame inside a row is not accepted.
- Files are compressed only after an entry of version 12, because until then a node may return to release `89daf07a`.

**Not built:** backfill sends plain bytes and the receiver compresses them again. Sending frames would quarter that traffic.
