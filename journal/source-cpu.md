# What the load and verification cost the source

## Problem

The source cannot be enlarged, and its CPU limited the takeover. The roofline is a plain `SELECT *`: InnoDB must produce every row, and the server must format it.
The targets were 1.5 times that for the load, and 2 times for verification.

## Is anything cheaper than a text SELECT?

CPU time of one MySQL 8.4 connection with TLS, in ms, best of three. The host was busy, so repeated measurements differ by 25%.

| Query | 1 million narrow rows | 3,000 rows of 70 kB |
|---|---|---|
| `SUM` of one column, which sends nothing | 298 | |
| `SELECT *` | 465 to 635 | 203 |
| The same in the binary protocol | 578 to 589 | |
| A key range in order, as the load reads it | 621 to 742 | |
| The same without an upper bound | 640 to 642 | |
| `HANDLER ... READ` | 1,008 | |
| SHA-256 of the encoded rows | 1,262 | 287 |
| The same, with large values hashed alone | | 220 |

No. The guess that the binary protocol would save the formatting was wrong: in the profile, no function has more than 9%, and printing integers has 3%.
`HANDLER` is slower. Dropping the upper bound gains less than the noise, and would send rows twice.

## Changes

| Change | Gain alone |
|---|---|
| JSON types at learned paths ([exact-snapshot-values.md](exact-snapshot-values.md)) | Load of `json`: 9.9 to 1.6 times a plain SELECT |
| Verification reads rows whose values are small, and tables without a key | `narrow`: 1.9 to 1.0. `keyless`: 2.8 to 0.7 |
| Values from 16 kB are hashed alone, not copied into the row's encoding | 23% of that query |
| No compression unless the link limits the transfer | 7 s per GB on links of 50 to 350 MB/s, by an earlier measurement of `compression=none` |
| The link is measured every ten minutes, not for each snapshot and stream | Up to 0.2 s and 26 MB each; not measured |
| One command of 64 KB enlarges the buffer from which the session sends, which is 16 KB by default | 10 to 21% of a plain SELECT of cached rows on loopback, and up to 9% with TLS; medians of 21 alternated queries. 250 KB gains no more. Not visible in the noise of a whole load |
| Ranges of string and composite keys are halved. Before, the source skipped over every piece to find its end | A scan that sends nothing costs half a plain SELECT; not measured end to end |

Hashing costs the source for each value, and sending for each byte. They break even near 48 bytes a value, which is a rough interpolation between the two columns above.
Timing both at run time was considered and not built: the time of a read includes our own work and the link, so it says little about the source's CPU.
The fixed rule loses if a source has many idle cores and a link just above 50 MB/s.

## Result

`bench --measures load,verify --nodes 1 --source-mb 400` on one 8-core machine, over loopback without TLS. These are single runs, in times a plain SELECT.
The last two schemas take under half a CPU-second, so their ratios are noisy, and the plain SELECT of `keyless` took 1.6 s in one run and 2.4 s in the other.

| Schema | Plain, s/GB | Load, d233862 | Load | Verify, d233862 | Verify |
|---|---|---|---|---|---|
| `json` | 14 | 9.92 | 1.64 | 13.3 | 1.38 |
| `narrow` | 10 | 1.34 | 1.17 | 1.93 | 1.04 |
| `keyless` | 4 to 6 | 1.48 | 1.18 | 2.82 | 0.74 |
| `freight` | 1.0 | 1.10 | 1.13 | 1.93 | 2.03 |
| `large`, before values were hashed alone | 0.6 | 1.32 | 1.63 | 1.82 | 2.16 |

Three runs each of the final reads, on 1 GB, and on 3 GB for `large`:

| Schema | Load | Verify |
|---|---|---|
| `json` | 1.68, 1.98, 1.89 | 1.95, 1.73, 1.62 |
| `freight` | 1.74, 0.87, 0.94 | 1.40, 1.25, 1.27 |
| `large` | 1.54, 1.55, 1.47; d233862, alternated: 1.95, 1.12, 1.46 | 1.31 in one run; d233862: 1.43 |

The load of `json` misses its target.

## Rare huge rows

Pieces reserved memory for their mean row. A row far above the mean now reserves its own when its packet header arrives, and a digest hashes large values in place.
With 120,000 rows, 24 of them of 32 MB, and `--memory 512MiB`, the peak was 1,324 MB with d233862. It is 485 to 513 MB now, together with the load's changes to its chunks.
Verification raised it to 740 MB while it copied values, and to no more than 513 MB afterward.

## The cluster's side

Verification reads each row and index entry once, in key order, and compares sums of hashes, so a random index costs no lookups. Half of its CPU is Pebble's iterator, and half of that is
page faults of a cold block cache. It stays on the leader: a busy source is the limit long before. Against an idle source, four cores verify 60 MB/s of `narrow`, and the leader is the limit. Spreading it over the nodes was not built.
On `mixed`, the leader spends 13 to 15 s/GB, and the source about 9. So a leader with eight cores is the limit only if the source has about five to spare. Its profile is flat: 37% iterators, 20% JSON, 10% other values.

## Beside an application

On separate machines, a load cost the source over twice a plain `SELECT`. The time of each thread of `mysqld` shows the parts. These are single takeovers of 500 MB of `freight` at 600 tx/s, over loopback without TLS, where a plain `SELECT` costs 1.9 s.

| Processor-seconds of load and comparison | Reads | Binlog | Above the application's own work, in plain SELECTs |
|---|---|---|---|
| Default | 3.3 | 0.3 | 2.1 |
| `compression=zstd` | 5.1 | 0.6 | 3.5 |

So the reads are at their limit, and compression doubles the load's cost. Between machines, the load compresses while its reads seem to wait for the link, and a thread that waits for a core looks the same.
It stopped that only after two slow intervals in a row. It now does so for as long as the application limits the reads. That this explains the run on separate machines is an inference.

The binlog and the samples of the process list cost 0.1 to 0.5 cores for as long as a snapshot is open, more at a higher write rate. A slower takeover therefore costs more for each GB: 2 to 9 plain SELECTs at 60% of the capacity, against a target of 2.5. Which of the two is the larger part on an idle host was not measured.

## The leader's time

`go test -tags mysql ./test/load -run XXX -bench Takeover` reports it for a scan, a load and a verification.

| Processor-seconds for each GB | Load | Verification |
|---|---|---|
| `narrow` | 57 | 56 |
| JSON | 36 to 38 | 36 to 38 |
| JSON, with each path's type checked without allocations: 3 for each document instead of 195 | 27 | 30 |
| Without a key | 16 | 16 |

In `narrow`, no part has over a fifth: the index check 19%, writing sstables 15%, checking the decoded values 12%, parsing them 10%.
A table without a key is scanned at 165 MB/s with 0.8 cores of the leader, so the source's one thread limits it, and [parallel reads](keyless-load.md) would still cost the source more than they gain.

## Where the rest goes

The target was 2.5 plain `SELECT`s for both passes, and takeovers cost 3 to 6. Single queries on 150 MB with a pool of 24 MB, direct I/O and a busy host; CPU time of `mysqld` in ms, best of three:

| Query | `order_lines` of `freight` | `narrow` | `json` |
|---|---|---|---|
| A sum, which sends nothing | 230 | 960 | 660 |
| `SELECT *` | 320 | 1,870 | 2,770 |
| The load's query, in one piece | | 1,900 | 4,350 |
| The same without its upper bound, without any condition, or without its cast | | 1,910; 2,080; 2,040 | |
| In ranges of 6 MB; of about 1 MB | 330; 450 | ; 2,130 | |
| The digest | 330 | | |

A page read costs 50 µs, which is 70% of a wide row. No shape of the query is cheaper than the present one, and beyond the pool a digest costs what sending does.
The floor for two passes is therefore 2.0 plain `SELECT`s, and **3.1 for these documents, which is above the target**. Short ranges add 10 to 40%; they are the price of the throttle.

The time of each thread in single takeovers of 300 MB, above the application's own, in seconds:

| | Plain `SELECT` | Reads | Binlog | Samples, snapshots and other sessions | Purge | Other background threads | The application's threads |
|---|---|---|---|---|---|---|---|
| `json`, 22 s at 1,200 tx/s | 4.1 | 17.6 | 1.2 | 1.2 | 1.6 | 0.5 | 3.9 |
| `freight`, 6 s at 1,300 tx/s | 1.4 | 3.2, with the other sessions | 0.6 | | 0.2 | 0.3 | 0.9 |

The reads include the rows that the application has added, and those that the killed leader had not committed. Purge pays for the snapshots, and the application for the shared caches.
No part other than the reads is above a sixth, so none of them was changed.
