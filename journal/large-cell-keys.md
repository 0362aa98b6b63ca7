# Large cells under keys of their own, in blob files

**Problem.** With the levels of 1.5 TB, flushes and compactions wrote 24 to 50 KB for each freight transaction, which adds 3.5 KB of new data. An update of one small column
rewrote its whole row at every level, and a sum over 14 million wide rows took 163 s.

## Options

`BenchmarkFreightWrites` with a divisor of 512 or 1,024: KB that flushes and compactions write and read for each transaction, in hours 4 to 6 after a load. One run each.
It counts bytes, and models a disk that keeps up. The second row is from an earlier replay at `89daf07a`, whose baseline wrote 30, 58 and 28 KB.

| Option | Freight, skewed | Freight, uniform | Uniform update of a small column | Of the large one | Scan of small columns |
|---|---|---|---|---|---|
| Rows as one value | 24.2; 20.0 | 50.2; 44.7 | 26.3; 25.7 | 26.4; 25.8 | Reads everything |
| Whole rows in blob files | 7.4; 2.4 | 12.1; 8.6 | 7.1 written | | Reads everything, scattered |
| Large cells under a second key | 10.2; 6.3 | 11.3; 7.5 | | 27.4; 27.0 | 1.5% of the bytes |
| The same, with a file for each index | 9.5; 5.6 | | | | |
| **A second key, and only its values in blob files** | **5.0; 1.2** | **5.4; 1.5** | **0.20; 0.16** | **8.4; 9.1** | 1.5% of the bytes |

Neither half suffices. Blob files alone make scans of small columns worse, and Pebble cannot ingest them, so loaded rows would gain nothing. The second key alone does nothing for
large values that change or arrive in random order.

Not built:

- **A merge operand for each update** needs no knowledge of the stored form. It helps neither scans nor inserts, and a hot row's chain grows under a snapshot.
- **Pebble's value blocks** would separate columns within one sstable, but only for keys with a suffix, which the existing keys cannot be given.

### Space

| Replay | Stored at the start, GB | After 6 hours | After 24 hours | Written in hours 13 to 24, KB |
|---|---|---|---|---|
| Skewed freight, which never purges | About 850 | 1,343; as one value 1,399 | 2,839 | 5.4 |
| Uniform freight | | 1,347; as one value 1,587 | 2,845 | 6.0 |
| Updates of the small column | | 867; as one value 1,026 | | |
| Updates of the large column | | 1,091; as one value 1,026 | 1,181 | 6.2 |

Freight leaves almost no garbage, because its updates write no large cell. Files double: 50,000 instead of 27,000 to 36,000 after six hours.

### Scans and the load

One node loads 1.5 GB of freight from another and then reads `order_lines`, which is 40% of it, from memory. Eight reserved cores, three alternated runs, one commit with and without separation. In ms:

| Work | One value | Separated | CPU, medians |
|---|---|---|---|
| Five sums of small columns | 3,892; 4,299; 4,235 | 291; 276; 260 | 5,960 to 440 |
| Five `SELECT *` with a filter that one row in 1,000 passes | 4,314; 4,149; 4,034 | 532; 594; 561 | 5,860 to 900 |
| Five checksums of the large column | 4,313; 4,355; 4,429 | 2,299; 2,461; 2,340 | 7,520 to 8,720 |
| `SELECT *` | 5,574; 4,854; 4,586 | 4,701; 5,130; 4,611 | 1,810 to 1,850 |
| Load and comparison | 2,040; 1,317; 1,583 | 2,129; 1,558; 1,147 | 7,710 to 7,850 |

Reading the large column costs a sixth more CPU. It is faster all the same, because the scan's workers now decompress those blocks in parallel.

### At the device

[storage.md](../docs/internals/storage.md#disk-writes) has the comparison with MySQL: 2.8 times its rate for freight, and 0.92 times for narrow rows. One of three runs of Transload in each series did not start,
because its witness rightly refused the template as an old copy.

| Freight, 5.9 GB in 586 MiB | tx/s | Written, KB | Read, KB |
|---|---|---|---|
| Unscaled, four runs on two machines | 7,343 to 9,230 | 13.4 to 13.7 | 8.5 to 11.9 |
| Divisor 256, beside 4,000 reads/s, two runs | 1,621; 1,574 | 20.7; 21.5 | 31.5; 32.2 |
| The same at `77ce4430` | 1,204; 1,175 | 43.2; 43.0 | 43.6; 44.3 |

**The scale model on a real node did not answer the question.** With memtables of 1 MiB it spent 4.7 ms of CPU on each transaction and reached a quarter of the offered 6,000 tx/s. At that rate the scrub alone
reads up to 21 KB for each, and fewer transactions share a sync. The figure for 1.5 TB is therefore a sum: 8 to 9.6 KB of logs and 5.0 to 5.4 from the replay, or at most 15 KB written.
Reads add 5.6 KB of scrub at 6,000 tx/s, 1.5 of compactions and about 5 of lookups. That is 25 to 27 KB in all.

**Narrow rows are bound by reads.** A transaction of `oltp_read_write` has 17 uniform lookups and ranges, and took 25 reads where MySQL took 27, so even the floor is only 1.6 times MySQL.
`77ce4430` reached 591 tx/s there, and wrote 18 KB instead of 43. That is probably compaction left from the fill: with 1 GB on a busy host, intervals wrote 47 to 75 KB at `77ce4430` and 4 to 132 KB now,
at 457 to 544 and 494 to 620 tx/s.
Shortening Pebble's first read-ahead from 64 to 16 KiB cut the bytes from 448 to 283 KB, but not the reads, nor the rate on a busy host. It was not kept, because longer scans were not measured.

## Omitting unchanged large cells

Apply reads nothing, so it must know that the row which it replaces is separated, and with exactly the cells of the before image.

- Whether a row is separated is a function of its bytes. Its thresholds are therefore part of the format.
- One stored number, the inline limit, says from which index ID on every such row is separated. Each file of a `TableWriter` records the limit that its rows require, and ingestion raises it.
  A writer that forgets to separate thus costs speed and no data.
- A transaction states that its before images are exact. After an instant `ADD COLUMN` with a large default they are not, since the image has a cell that the stored row lacks.
- The row has a CRC of its large cells, so a mistake in these rules is an error and no wrong answer.
- Deltas compare the two keys separately, because a salvaged base may have one without the other. The state's hash covers joined rows.

**A mistake.** The limit was first local to a node: separation began with the first batch after an entry of version 12. Then the stream's files began to omit cells too, by the leader's limit.
A follower that had applied that entry within a larger batch would have lost them. Reading found it minutes later, and an independent check reproduced it. Every member now begins at the same entry.

A write without a before image deletes the second key whenever its index has any. Table rebuilds and a client's large transactions still do so for each narrow row of a table with some wide ones.

## What Pebble 2.1.7 does with blob files

| Behavior | Answer |
|---|---|
| Panics if a file is missing, short or has a bad footer. Reports no corruption that a reader finds. | The file system wrapper verifies each read first, and returns an error that Pebble does not recognize |
| Panics at **any** failed read during a rewrite, because it releases a buffer pool that is in use | The input is validated before the output is created. A fault that arises between the two still panics, after the node has been told to repair itself. |
| Does not check them at open, and lists them only through a debugging method | `checkBlobSizes` and `visitLiveFiles` |
| Drops the error of a rewrite, and keeps its partial output | An event listener; an abandoned file removes itself |
| Reads ahead in five files, while a scan alternates among up to 100 | Each file detects ascending reads by itself |
| Omits them from the bytes that a range deletion frees | A nearly full disk would not have ended the snapshot that pinned them. An existing test found it. |

The test of an abandoned rewrite showed an older bug: Pebble closes no file after a failed write, so an abandoned compaction kept its space until a garbage collection.
That may be why inserts were once refused 12 s after a `DROP`; that run was not reproduced.

**Wrong guess:** that appended large cells would move down without a rewrite. Pebble moves only single files, and merges neighbors in level 0.

## Checks

- A model test of every reader and writer that also counts orphaned cells; six faults of a blob file in four operations; a power loss at each write of flushes and rewrites.
- Two runs of three nodes with a divisor of 64, for four minutes each, under freight with a purge and random changes of wide rows. Each had a rolling upgrade from `89daf07a` with a wiped disk,
  then a flipped, a truncated and a removed blob file, kills of one and of all, a delta, a wipe, a rebuild, a truncated partition and an added column. The hashes were equal after each fault, and every byte was right at the end.
  The second also restored a backup.
- A transaction of 2,049 MiB from the source, beside 2,000 offered tx/s on three nodes with disks of 250 MiB/s: the longest gap was 0.25 s. The rate fell to 1,156 tx/s for its 59 s, on eight cores for everything.
