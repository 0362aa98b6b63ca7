# Checking a load without a second scan

## The problem

A cutover waited for a comparison that read every page of the source again. On wide rows it took as long as the load, and doubled the source's page reads. A cheaper hash gains nothing: a scan that sends only a count still costs two thirds as much. Two passes also exceed a 2 Gbit/s link at the target rate.

## The design

`verify/copycheck` produces the saved progress of the first comparison. It never reports a difference. What it has not shown equal is compared as before, so a mismatch, a lost leader or an unusual table costs only time.

| Question | Choice | Alternatives, which were not built |
|---|---|---|
| What is a stored chunk checked against? | A hash of the received cells, before decoding. The committed rows are formatted as text again. | A SHA-256 column in the load's SELECT. It costs the source 0.9 s/GB on wide rows, and even CRC32 costs 8.7 s/GB on narrow ones. |
| When are changed rows compared? | Once in each round of the load, while the source has them cached. | After the load. Two hours at 6,000 tx/s change over 100 million rows, which is more random reads than 1.5 TB has pages. |
| Under which snapshot? | None. A mismatch stays pending until a later change explains it or a second lookup confirms it. One snapshot after the load settles the rest. | The load's. Its connections are busy, and it may have ended before the stream reaches its set. |
| Where do the keys come from? | A second reader of the received binlog events. Its GTID set must contain the applied one. | The stream's batches, which lack exactly the rows that a bug has skipped. |
| What survives a leader? | The equal ranges and one GTID set. The next leader reads the binlog from there. | A replicated set of keys, which adds a write for each changed row. |

The first bound of each range is looked up too. A wrong range condition would omit that row from the read and from its hash alike. [An independent check](check-of-one-pass-and-freeze.md) added the row after each range, and a proof for slices.

## Results

Three nodes, one leader kill, 1,000 tx/s offered, and a source on 4 cores with a buffer pool of an eighth of the data. Each schema had 16 cores of an otherwise idle machine, and both ran at once on one disk. Two passes are 16ed00d0, and one pass is 5b63134c. The runs alternated, and each ended with an equal `migrate verify`.

| | Two passes | One pass |
|---|---|---|
| `freight`, 2 GB: takeover, s | 26.5, 33.9, 44.1 | 25.4, 28.1, 27.3 |
| The part after the load, s | 11.1, 13.2, 19.8 | 3.7, 7.1, 6.1 |
| Source's CPU, in plain SELECTs | 2.15, 2.84, 2.67 | 1.65, 1.78, 1.60 |
| Source's page reads for each GB | 225,000 to 228,000 | 127,000 to 128,000 |
| Application's p99, ms (10 to 26 before) | 217, 517, 1,032 | 367, 575, 612 |
| `narrow`, 0.5 GB: takeover, s | 22.6, 23.3, 29.8 | 17.8, 18.8, 18.6 |
| The part after the load, s | 9.1, 8.8, 14.1 | 3.2, 4.0, 3.9 |
| Sent by the source, MB for each GB | 2,310 to 2,346 | 1,237 to 1,267 |
| CPU of all nodes, s/GB | 396 to 400 | 333 to 346 |

That commit also has [the rounds](comparison-in-rounds.md), so the table does not separate the two. The `narrow` traffic saturated the source, so its CPU figures mean nothing. The application's p99 is far from its target with either design.

The load itself took 15.4 to 24.3 s before and 21.0 to 21.7 s after on `freight`, and about 14.6 s with both on `narrow`. The leader now reads each committed row once more during the load, in place of after it.

## What it detects

`TestOnePassCheck` plants the effect of each of these bugs, and requires the same differing table as a full comparison: a lost chunk, an omitted range, a wrong value or JSON type from either decoder, a skipped insert, update, delete, TRUNCATE or XA commit, a repeated transaction, a missed cascade, a wrong rewrite and a wrong index entry. The check gets no hint from the stream or the catalog's versions there. The other tables must need no second pass.

## What it no longer detects

All of these concern a large table, between the copy of a row and the end of the load. The second pass missed them too once it had passed the row. `migrate verify` finds them.

- A change of the source without a binlog event: `sql_log_bin=0`, or a damaged page.
- A change that the binlog parser drops from a transaction that it otherwise delivers. Both readers share that parser.
- A write or deletion by the cluster to a row that no binlog event names, after that row's check.
- A row that the source omits from a range query, other than at its start or end, or a value that the select list renders inexactly. For wide rows the second pass used other SQL. For narrow rows it used the same.
- Two JSON values of one document that have exchanged their types but kept their text.

The hash notices an error of the load's decoder, but that only sends the range to the second pass. That uses the same decoder, and reports the rows equal, as it always has.

## What still needs a second pass

[The manual](../docs/internals/migration.md#the-check-of-the-load) lists the tables. The costly cases are a large child of a cascade whose parent has deletes, and a large table without [a selective index](many-tables.md) that gets inserts. The first could be narrowed to the rows with the deleted parent key.

## The preflight's disk check

Wide rows took 0.45 of InnoDB's size on a node. Narrow rows with three random indexes took 0.75, which gives about 0.95 for indexes if their rows also take 0.45. Compaction added up to 18%. The old limit of a third accepted both loads on a disk that could not hold them. Data that compresses better, or a half-empty tablespace (0.22), may now be rejected although it would fit.
