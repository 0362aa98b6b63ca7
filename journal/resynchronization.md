# One resynchronization for both directions

## Problem

A purge on the source forced a whole new load, and a purge on the cluster ended the way back for good. A recopy transferred its whole table for one differing row.
A resend logged `TRUNCATE` and all rows while the table's writers waited, and every replica saw it empty.

`recopy` and `resend` now share one comparison, `scan.ChangeReader`, and `--all` also moves their stream to the present. There is no third command.

## Finding the rows

The first plan was to copy each key range whose digest differs. With 1% of the rows changed evenly, every range of more than a few hundred rows differs, so that transfers everything.

| Option | Bytes for each row | Verdict |
|---|---|---|
| Bisect the digests | Few | The source hashes each row once for each level |
| Keys and hashes | About 30 | 15% of a row of 200 bytes |
| Hashes in key order | 13 | Chosen. An unknown hash lies between two known ones, which give its key range. |

The digest of the range comes first, unless the previous range had a difference. So the source hashes equal and evenly changed data once.

## Into the cluster

| Option | Verdict |
|---|---|
| A new table, filled from the old rows where they are equal | It needs twice the disk, and replicates all data. |
| Repair the rows and the index entries in place | A stale row can hold the unique entry that a current row needs, and a corrupt index would survive its recopy. |
| Keep the primary index, and build the others anew | Chosen. The load's rounds, progress and filter work unchanged, because the stream already ignores the keys that are not copied. |

A schema change would read the stale rows, so it discards the table first. `--all` is a load whose first step keeps the rows, so reads fail as in any load.

## Into the old source

| Option | Verdict |
|---|---|
| Repair events in the cluster's binlog | They need row locks, and every other replica would get changes that never happened. |
| Stop the applier, and repair against one view | A view of hours pins the disk and the binlog, and a leader change loses it. |
| Follow with an idempotent applier, and write the differing keys while it pauses at a view | Chosen. Finding a key and writing it are independent, so neither needs a long snapshot. |

`super_read_only` stays on: the `BINLOG` statements run through the fence's maintenance applier, on MySQL 5.7 too.
An idempotent applier drops an update that collides with a stale row's unique key. So each table that differed gets another pass, and the source is read twice, and once more before a rollback.

A wrong guess: that the task's copy of the record was current. The channel kept asking for the purged transactions until it read the record again.

## Results

In the tests, 10,000 rows of 2 KiB have 1% changed, beside missed DDL. The source sent 0.47 to 0.60 MB of 20 MB for `recopy --all`, with a leader crash on MySQL 8.4.

## Limits

- Tables without key ranges are sent whole. So are those with generated columns, toward the old source.
- A new leader repeats the passes of a resend, although it transfers only digests for what is repaired.
- Direct readers of the old source see a mixture during a resend. `offline_mode` would refuse them, but also its replicas and other databases' clients.
- Account statements in the gap are not repeated. The rollback names the differences.
