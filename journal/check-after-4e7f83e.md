# Independent check of the changes after 4e7f83e

A model that had written none of the code read the diffs against the promises of docs/reference/guarantees.md, and wrote a test for each suspicion before any fix.

## Violations

| Violation | How it showed | Fix |
|---|---|---|
| Without a leader, `ROLLBACK` or `COMMIT` after a deferred `BEGIN` got 1290 and left the transaction open. A pool's next autocommit write would be acknowledged and never committed. | Reading. The suite's clients discard a connection after a failed `ROLLBACK`, which `database/sql` does not. | The transaction ends like one whose leader was lost. |
| Index DDL beside an earlier release left the catalogs different for good, because each member encodes the catalog itself and drops unknown fields. | Reading; then `CREATE INDEX` in the rolling upgrade failed `member check`. | `IndexChanges` is set only when all members know it. Every new field of the catalog needs such a condition. |
| A rollback accepted a restarted source that had lost rows, if its operator and not the leader had relaxed `innodb_flush_log_at_trx_commit`. | Reading; the test deletes a row and kills MySQL. | The leader records the process in both cases. Comparing after every restart would cost a durable source a full scan for nothing. |
| A leader crash during `migrate finish` left the source relaxed, and a repeated command reported success. | Reading | The syncs are restored before the commit. After such a crash the channel and the commit order still remain. |
| MySQL 5.7 was never relaxed. On a saturated disk it applied about 80 of the suite's 175 tx/s, so the rollback waited. | Three of four runs of one seed took 138 to 206 s for it, and two grew to 6 GB. | Versions before 8.0.26 get the two sync settings. Before 8.0.17 the binlog is synced at the end too, since only it has the GTIDs. Two more runs of that seed took 3 and 4 s, under a host load that was not controlled. |

## Checks without a finding

- Three MySQL seeds of the suite passed with a build that relaxes the source every few seconds and restores it after one: 17 relaxations, and 11 restorations to the original values.
- Of 2,500 generated queries on 16 functional indexes and compressed rows, after 900 writes through a follower, one differed from MySQL. MySQL gives our answer with `IGNORE INDEX`.

## Events in the suite

Ten events with a period of 10 s take one second each, because a body cannot read its scheduled time, and with a single event each time that MySQL skips would hide a repeated one.
Both planted bugs escaped at first. The check for missing runs waited until the next period's run stood in for the missing one. And the seed killed the leader before any run had committed.

## The rollback's gap

The benchmark ran with traces of each phase and statement, on 12 prioritized cores of a saturated host. The traced gaps of about 100 ms contain no timer of Transload:

| Gap | Parts |
|---|---|
| 107 ms, 64 connections | 20 ms of drain, 61 ms to unfence (23 ms in `ALTER SCHEMA`), and 20 ms for MySQL's first commit |
| 119 ms, 2,000 connections | 55 ms of drain (35 ms in `FLUSH ENGINE LOGS`), 30 ms to unfence, and 24 ms for the first commit |
| 105, 106 and 107 ms, 2,000 connections | One to three seconds after the rollback, which the benchmark counts too. Statements waited for MySQL's answer while the migration ran no slow statement there. The cause is not known. |

## Wrong guesses

- That the benchmark's `innodb_log_writer_threads = OFF` causes the late gaps. One also occurred with `ON`.
- That a source which restarts during a rollback repeats a one-time event, because the restart turns its scheduler on. Two attempts produced no second run.
