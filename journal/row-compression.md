# Compressed rows and the row cache

## Problem

In the 30-minute run, flushes and compactions took 21% of the leader's CPU and lookups 15%.

## Method

A throwaway program replayed freight's keys and row sizes directly on `storage.DB`: six ascending ID ranges, skewed updates, a purge of 75%, point reads, and a report every 10,000
transactions. Data, memory, files and levels were a 16th of the long run's, which gave the same three levels below L0. Each variant ran 300,000 transactions once, beside about eight
others on 12 cores of a busy host. The baseline's background work cost 181 to 235 µs from round to round, so compare only within a round. All figures are CPU µs for each transaction.

In the profile of flushes and compactions, compression was a third, `write` a fifth, and reading and decompressing an eighth. Each byte was written 4.6 times.

## Options

| Round | Variant | Flushes and compactions | Lookups | Reports | Apply | Bytes written | Largest size, MiB |
|---|---|---|---|---|---|---|---|
| 1 | Baseline | 181 | 56 | 23 | 6 | 19,850 | 805 |
| 1 | No compactions for reads | 184 | 55 | 23 | 6 | 20,055 | 787 |
| 1 | No compactions for dense tombstones | 177 | 60 | 23 | 6 | 19,204 | 802 |
| 1 | A file ends with its index | 200 | 58 | 24 | 6 | 19,332 | 801 |
| 1 | Files of a quarter the size | 218 | 64 | 23 | 6 | 19,090 | 881 |
| 1 | **MinLZ for blocks (kept)** | 168 | 52 | 17 | 6 | 20,711 | 771 |
| 1 | Value separation, 25% garbage | 62 | 60 | 38 | 6 | 9,679 | 1,103 |
| 2 | Row cache, as in the rest of this round | 218 | 63 | 27 | 12 | 19,776 | 797 |
| 2 | **A write buffer of 256 KiB (kept)**, as in the rest | 192 | 61 | 27 | 12 | 20,076 | 798 |
| 2 | L0 at 16 sublevels, base level of 1.4 GB | 160 | 71 | 24 | 13 | 17,570 | 756 |
| 2 | L0 at 32 sublevels, base level of 2 GB | 130 | 90 | 28 | 13 | 13,778 | 871 |
| 2 | Level multiplier 40 | 238 | 56 | 21 | 12 | 25,188 | 692 |
| 2 | Appended rows in files of their own, from an oracle | 252 | 60 | 23 | 15 | 14,324 | 835 |
| 3 | Baseline | 235 | 64 | 27 | 7 | 19,661 | 810 |
| 3 | Row cache, buffer and MinLZ, as in the rest | 174 | 52 | 22 | 11 | 19,760 | 785 |
| 3 | Value separation, 15% garbage | 95 | 60 | 35 | 12 | 9,472 | 949 |
| 3 | **Each row compressed once, at apply (kept)** | 75 | 48 | 16 | 28 | 19,277 | 857 |

- Wrong guess: that the level shape, or files that mix appended and updated rows, caused the cost. Even the oracle saved only 28% of the bytes, and its many small files cost more CPU.
  A deeper L0 moves the cost to lookups.
- Blocks of 8 KiB and an uncompressed L0 changed the total by under 10%. Filters were not varied; they already reject 90% of the probes.
- Value separation is the only variant that halves the bytes written. It was rejected because Pebble 2.1.7 panics on a missing blob file (`unknown metadata type: <nil>`), where a node must repair itself.
  By its source, it also does not check blob files at open. It costs more CPU and space than compressed rows, too.
- A compressed row is copied as incompressible bytes. Memtables and the block cache hold 1.7 times the rows, and a lookup decompresses one row instead of a block.
  Snappy reaches 1.68 on one freight row against 1.81 on a block, which is the 7% of space.

## Costs of compressed rows

- A scan of cached blocks now decompresses each row, at 1.8 µs for 3,750 bytes. Small columns therefore stay uncompressed in an outline, and a scan that needs only those reads only that.
- Apply, which is serial, compresses at about 700 MB/s.
- The load's files keep block compression, since their size is network traffic and most are never rewritten.

Three mistakes were caught by tests before the change landed: the row cache and `VisitKeys` returned compressed bytes, and apply compressed before every member was upgraded.

## The row cache

The replay shows little gain, because its scaled cache holds 4,000 rows. On a real node with 4 GB of data, in one run each, point lookups fell from 17.7% to 12.5% of the CPU. Most of that is the check for
a duplicate primary key, which fell from 7.4% to 2.0% through the remembered gaps ahead of ascending inserts.

## Result

On a real node the storage's CPU fell to 0.59, not to the replay's 0.5; docs/internals/storage.md has the table. Flushes and compactions fell to a quarter. Lookups that miss the row cache are now the largest part.

## Locks of a large scan

Once a transaction has spilled its locks, a scan appends further row locks to a sorted array, and a full array is ingested as an sstable. A spilled transaction also skips the lookup of a key above all that it has changed.
Three alternated runs on 12 cores of a shared host, ms:

| Statement | Now | `d233862` | MySQL |
|---|---|---|---|
| Locking a million rows | 1,432; 1,342; 1,152 | 1,354; 1,182; 1,122, with a table lock | 604; 694; 489 |
| `INSERT ... SELECT` of 120 MB | 4,225; 4,432; 4,698 | 6,407; 6,487; 6,740 | 1,694; 1,816; 1,556 |

`4e7f83e` took 2,568 and 6,163 in one other run. The `INSERT` still writes its rows seven times: the statement's buffer, the transaction's map and log, the row file, the sort, the data file and the binlog.

## Not built

The benchmark's first scan beside large values took about 200 ms mostly because it waited for the apply of the preceding inserts. It now excludes that wait.
Large values under keys of their own would make a scan beside incompressible values cheap. Every deleted span, ingested file and delta transfer would have to cover both keys.
