# A freeze of a fixed number of round trips

## Problem

With 20,000 AUTO_INCREMENT tables and 1,000 accounts, a cutover froze writes for 22 s on loopback, and for 109 s with the source 30 ms away.
After the fence, the leader did three things that grow:

- It sent `SHOW CREATE USER` and `SHOW GRANTS` for one account after another.
- `accounts.Import` copied and sorted all accounts for each statement.
- It opened every table with a counter, 50 in each round trip. `information_schema.tables` is off by one for a table outside InnoDB's dictionary cache.

## Options

CPU time of MySQL 8.4.2 for that schema:

| Way to learn the final state | Time | Result |
|---|---|---|
| Pipeline the 2,000 `SHOW` statements | 1.0 s | One round trip, but too slow alone. It is the general path. |
| Read the grant tables | 14 ms for three, as `CHECKSUM TABLE` | Chosen as the proof, but with SHA-256 of their rows |
| `information_schema.tables` for all tables | 0.7 to 1.1 s | Too slow, and it needs about 10 s for opening the tables first |
| `information_schema.INNODB_TABLESTATS` | 7 to 11 s | The guess that it only walks the cache was wrong |
| `COUNT_WRITE` in `table_io_waits_summary_by_table` | 0.08 s; 0.27 s with 3,000 open handles | Chosen as the proof |
| `table_name IN (three names)` | 50 ms | It scans the database's tables, so up to 100 tables get one query each |

## Design

Package `unlogged` reads a proof, and then the value. A later call reads the proof again, and reuses the value if the proof is equal.

- The proof of the accounts is the rows of the grant tables, the counts of account statements and of `FLUSH`, and the identity of the process.
  The rows alone would miss a grant that was read and then revoked, and `FLUSH PRIVILEGES` after an earlier edit.
- The proof of a counter is its table's `COUNT_WRITE`, which includes failed and rolled-back rows, and its entry in the catalog.
  Any `ALTER TABLE`, `RENAME TABLE` or `TRUNCATE` voids the proof of all counters. So does any disabled or exhausted instrumentation.
- `COUNT_WRITE` alone missed an unlogged `DROP TABLE` and `CREATE TABLE ... AUTO_INCREMENT=5000`, and a rolled-back insert while an instrument was briefly off.
  The freeze therefore also reads the counters of `SHOW OPEN TABLES`, or all counters after `CREATE TABLE` or `FLUSH`, without opening the tables, and keeps the larger value.
  Voiding the proof instead would cost 10 s for each temporary table. Statement digests cannot show the change of an instrument, because the load of 20,000 tables overflows them.
- The cutover repeats the reading up to three times before the freeze, until few counters have changed.
- The proof of the counters overlaps the drain on a second connection. Both connections are opened before the attempt, for a rollback too.
- Event definitions and `KILL` statements are pipelined.

Table definitions were already compared before the freeze. The catalog's revisions show which of them have changed since.

## Results

The gap between the commits of a client on both sides. MySQL and three nodes shared four cores of a host with a load of 40 to 120. Each figure is one run.

| | Cutover, loopback | Cutover, 30 ms | Rollback, loopback | Rollback, 30 ms |
|---|---|---|---|---|
| Before | 22.2 s | 108.9 s | 0.63 s | 1.46 s |
| Proofs and pipelining | 1.53 s, 1.08 s | | 0.51 s, 0.43 s | |
| Also lookups by name, the overlap and early connections | 0.61 s | 1.36 s | 0.45 s | 1.26 s |
| The same, with a host load above 200 | 1.49 s | 1.53 s | 0.39 s | 1.35 s |

The delay was switched on after the comparison of definitions, which precedes the freeze. That comparison took 28 s on loopback.

## Costs and limits

- A new leader has no earlier reading, and reads everything in the freeze. The round trips stay fixed, but the source's work does not.
- The counts of `performance_schema` are not read atomically. A count that is too high by exactly the number of later writes would hide those.
  The cluster could then give out an ID that no remaining row has.
- A rolled-back insert is missed if an instrument is briefly off and the table cache also evicts its table, both between the last reading and the fence.
  No committed ID is reused.
- A source without an option file still needs one `ALTER SCHEMA` for each database.
- Each enabled event is disabled with seven round trips. That precedes the fence, but proxied clients already wait.
  Those statements are not pipelined, because an `ALTER EVENT` must not run after its `SET` has failed.

## Tests

`TestSnapshotReadsAgainWhateverMayHaveChanged` compares the incremental reading with a complete one after each kind of change.
`TestFreezeReadsOnlyTheAccountsAndCountersThatHaveChanged` counts the source's statements in a real cutover.
`TestPipelinedQueriesNeedNoResponseAndFailSeparately` blocks the responses.
