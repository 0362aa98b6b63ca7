# Schema changes that stay online and survive a leader change

## Problem

The [first design](index-build.md) kept the changed keys in the leader's memory, and one view for the whole scan.

- Beyond 128 MiB of keys, five minutes at 6,000 rows/s, the statement started again under a write lock. An update then waited 3.4 s of a 3.5 s build.
- Any leader change discarded the work, also the planned one of a rolling restart.
- A new foreign key blocked the writers of both tables throughout.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Spill the keys to the leader's disk | Stale entries come from the old view, which no other node has |
| Writers maintain the new indexes | Every commit would evaluate the statement's conversions, under its settings. Ingested files would overwrite newer entries. |
| Read the changes from the binlog | It can be purged, a rebuilt node lacks it, and its before images differ from stored rows |
| Writers log the key and before image under a reserved index ID | Chosen. The entries are ordinary writes, so earlier releases apply them, and snapshots and backups carry them. |

## Design

The scan runs in rounds, each with its own view, sort and checkpoint. After a round, the log's before images give the entries to delete, and the current rows those to set.
That is independent of the order of the log, so its sequence numbers are assigned outside the commit mutex. The log is sorted by time and deleted by ranges.
Sorted by row key, the last pass would have stepped over all its tombstones under the lock.

Changes of unscanned rows are skipped. Their entries would make the later files of a rewrite overlap, and so be compacted again.
A round's files may need several transactions, so each first records which rows may have entries.

Entries from different views can look like duplicates. One counts only if both rows have the value in one view. A last pass over each unique index finds the candidates of different rounds.
A new primary key needs a temporary index from new to old keys, because two rows overwrite each other there.

**Who continues.** The node of the client's connection repeats the statement, and the new leader finds the checkpoint by a digest of text, settings and plan.
The checkpoint also proves that the statement has not committed. A leader that continued by itself could commit after the client had received 1180 and found no change. So a lost connection needs a repetition by the client.

## What failed

- The delay of writers was first adjusted after each pass over the log. Beside a much faster writer, each pass was longer than the last, and `TestStatementEndsBesideAFasterWriter` did not end in 60 s. It takes 7 to 12 s with an adjustment after each batch.
- A repetition first took the time of the interrupted statement, so `DEFAULT NOW()` ignored `SET timestamp`. An independent check found it. The digest now has the time if rows may get it.
- `KILL QUERY` gave error 1213 if a checkpoint's submission noticed the cancellation first.

## Integer keys

A conversion between integer types keeps the order of the keys, unless it can clamp them. It then needs neither the sort nor the temporary index.
`BenchmarkChangePrimaryKeyType` rewrites 100,000 rows twice. On one core of a busy host, alternated: 693, 559 and 667 ms before; 410, 445 and 429 ms after.

## Measurements

`go run ./bench --measures online-ddl --peers= --rounds 1 --nodes 3 --ddl-rows 7000000 --node-argument=--memory=2GiB`, twice. The nodes and 256 clients shared four cores of a host
with a load average of 50 to 150. The first run had the earlier adjustment of the delay. Each statement had one leader kill, and the table and index were checked afterward.

| | Duration | Updates/s of 6,000 requested | Longest write outside the election | Election |
|---|---|---|---|---|
| Index | 28 s, 52 s | 5,426, 4,808 | 189 ms, 359 ms | 613 ms, 840 ms |
| Type change | 65 s, 102 s | 5,434, 3,648 | 353 ms, 438 ms | 645 ms, 649 ms |

A node's peak memory was 1.9 GB. Neither 50 million rows nor the earlier design was measured this way.

## Cost

A write to the table carries its before image once more while the statement runs, and for up to 10 minutes after an interruption. Each round adds a sorted run to each new index.
A statement has at least two more log entries.

## Tests

`TestStatementsMatchAModelUnderWritesAndLeaderChanges` writes and changes the leader from within the statement's own reads, and then compares every stored key with a model.
`test/schemachange/resume_test.go` has real processes: a kill, transfers, the stream, a backup in the middle, and a leader of the previous release.

## Not done

- Numbering rows, dropping the only key and a foreign key to the same table still exclude writers. So does partition maintenance whose rows change meanwhile.
- The stream applies nothing else during a build, because any later transaction would be a state that the source never had.

**Open: a writer at full speed prolongs a build.** On a loaded host, the package's tests took 40 to 338 s, and `TestOnlineChangesKeepConcurrentWrites` was stopped
after 12 minutes under the race detector, while it still applied changes. The probable cause is that each checkpoint lifts the throttle, so each part of the scan builds a new backlog.
Writers now stay delayed during a step if applying their changes took longer than the previous step. The delay doubles while that is so, and halves otherwise.
The test then took 24 s under the race detector, with an unlimited writer.

## Saturating writers

Open; `test/repro/open/progress/saturating_writers_prolong_index_build.py` shows it. One node with a million rows and unlimited sysbench writers shared five cores. Each figure is one run, ended after 25 s.

| Writers | Index | Type change | Index, reserved share | Type change, reserved share |
|---|---|---|---|---|
| None | 0.5 s | 0.6 s | | |
| 256, one row each | 3.5 s | 4.5 s | | |
| 64, 100 rows each | 20.5 s | Over 25 s | Over 25 s | Over 25 s |
| 16, 2,000 rows each | Over 25 s | Over 25 s | 18 s | 25 s |

The writers' rates suggest two causes. Updates of 2,000 rows need [slots](admission-control.md) too, and go first as the shorter statements. The scan then hardly advances, and the throttle never starts.
With 100 rows the scan ends, but leaves a backlog of a million changes or more, which one goroutine applies beside the throttled writers.

**What failed.** Reserving every third slot for online statements let both end beside the largest updates. The throttle then raised the longest write from 1.5 to 3.2 s,
and the case of 100 rows gained nothing, so it was not kept. A fix must also bound the backlog during the first round.
