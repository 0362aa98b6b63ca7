# Takeovers of many tables

## Problems

- The schema `many` (300 tables of six shapes) had gained only 1.5x, and needed 7 to 9 s of comparison after a load of 20 s.
- With 20,000 tables, reading the definitions at a snapshot takes 7 s. DDL that recurred more often ended every attempt.

## What the profiles showed

The guess was a fixed cost for each table. That was wrong for `many`. From an idle source, three nodes took it over with 50 CPU-seconds for each GB, nearly all for rows and bytes.
With traffic and a leader kill they needed 100. The causes:

| Cause | Change |
|---|---|
| Compactions took 24% of the nodes' time. They began during the load, because the metadata of many small commits counted as sorted runs. | See [the load's compaction work](load-compaction.md). |
| One changed row sent a table without a key to a second scan. That hit 43 of 50 such tables. | Its changed rows are looked up in a secondary index. All rows with that index value are compared as a multiset. |
| The leader checked the indexes of every table below 16 MiB, after the rows. | Followers check all but the smallest 16 MiB together. The leader's checks run beside the rows. |

Summing the row images of the binlog would need no index. It was not built, because it would share the binlog decoder with the stream, and so miss its bugs.

At 20,000 nearly empty tables, the leader needed 42 CPU-seconds. These parts were removed; none was timed alone:

| Part | Seconds in the profile |
|---|---|
| Parsing both definitions of a table although their texts were equal | 3.1 |
| Parsing the source's version for each query | 1.9 |
| Patterns for defaults in tables without any | Up to 1.8 |
| Moving all later jobs when one ended, which was quadratic | 1.4 |

A comparison after DDL also made the source open all of its tables. It now lists only the compared ones, if a database has at most 1,000 of them.

## Recurring DDL

The load already read the definitions of earlier changed tables first, but only after it had listed all tables. It now reads them before the list.
Their definitions, or their absence, then correct the list. A table whose first statement after the snapshot is an unconditional `CREATE TABLE` is removed from it.

Holding metadata locks from before the snapshot would need no retry, but would block the application behind its DDL.

With `CREATE INDEX`, `DROP INDEX`, `CREATE TABLE` and `DROP TABLE` every 2 s, the second attempt read the schema of 20,000 tables.

## Results

Three nodes and MySQL shared four cores of a busy host. Each figure is one run.

| 20,000 tables and 1,000 accounts, `--memory 2GiB` | Until compared | Leader's peak | Leader changes |
|---|---|---|---|
| Idle source, before these changes | 60 s | 1,720 MiB | None |
| Recurring DDL, after them | 87 s | 1,373 MiB | None |

The first run's cutover froze writes for 563 ms.

600 MB of `many` with 100 tx/s and a leader kill, on the same four cores, alternated three times. Every `migrate verify` was equal. The new build also has other work on the load.

| | 637b8e9 | 2ca9a6c9 |
|---|---|---|
| Takeover, s | 35.7, 33.7, 33.0 | 23.1, 23.6, 20.5 |
| Of that, after the load, s | 12.1, 14.4, 13.8 | 4.0, 3.6, 2.5 |
| CPU of all nodes, s/GB | 102, 93, 87 | 83, 67, 58 |

That is 1.46x. The load itself is no faster there.

1.2 GB with 500 tx/s, five nodes on tmpfs and a leader kill, on 16 cores of an idle machine, alternated three times. These runs had no full verification.

| | 637b8e9 | 2ca9a6c9 |
|---|---|---|
| Takeover, s | 28.7, 25.4, 28.1 | 15.2, 14.5, 16.3 |
| Of that, after the load, s | 11.4, 12.5, 13.1 | 1.9, 1.8, 2.4 |
| CPU of all nodes, s/GB | 213, 175, 144 | 71, 71, 77 |
| Source's CPU, in plain SELECTs | 2.9, 2.6, 3.3 | 1.7, 1.8, 1.8 |

That is 1.85x, and misses the target of 3x. The nodes used about 6 of their 12 cores, and the source 3 of its 4.
The next limit is therefore probably the source's processor time, and the throttle that protects its application.

## What remains

- Recurring renames, recurring DDL on views or programs, and tables with ever new names that are dropped during each attempt still prevent the first step.
- Each file of a load opens TLS connections, whose handshakes took 4% of the nodes' time on `many`.
- A status request decodes every table's check record, which takes about 0.1 s at 20,000 tables.

## Tests

`TestSchemaOfSnapshotIsReadDespiteRecurringDDL`, and the bugs that `TestOnePassCheck` plants in the table `events`.
