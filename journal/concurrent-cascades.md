# A child row that is written during a cascade

## Problem

`TestDifferentialMigration` failed once, and then passed 24 times: "the changed row does not exist", 450 transactions after a load with three leader kills. The table had been renamed, its primary key began with a cascading foreign key, and its parent had been optimized. Only the foreign key mattered.

| Session A | Session B |
|---|---|
| `BEGIN; DELETE FROM parent WHERE id = 5` | |
| | `SET foreign_key_checks = 0; INSERT INTO child VALUES (1, 5)` |
| `COMMIT` | |

InnoDB's action locks the children that it finds, but not the gaps before them. B does not lock the parent, so it does not wait. The source keeps B's row. The binlog has B before A, so the stream's cascade deleted that row.
A MySQL 8.4.2 replica loses it too. A foreign key to a non-unique key has the same race with the checks on: B locks another parent row with that key.

## How it was found

| Guess | Evidence |
|---|---|
| The load moved a row between ranges | A cascade into a partial primary key discards the table. By reading only. |
| The row or span cache, or the snapshot's position | The seed's schema ran about 390,000 transactions through a load and the stream without a failure. |
| MySQL skipped a cascade after `RENAME` or `OPTIMIZE` | None in about 5,600 DDL statements of ten kinds. |
| The race above | It came from asking what keeps a child out between a cascade and its commit. A script showed it at the first try. |

With 30 keys instead of 600, one of eight runs of the generator failed with the original message. The general log showed this race, with 12 ms between the cascade and the insert. The log of the original failure was lost, so its identity with this one is an inference.

## Options

| Option | Verdict |
|---|---|
| Use `last_committed` | It describes A's last statement, not the one that cascaded. |
| Recopy at every ambiguous cascade | An application that causes them regularly could never read the table. |
| Only ask the source for an orphan | A later write hides it, and a non-unique parent leaves none. |
| Track the written values with their commit times, and compare the child after a cascade that may overlap one | Built, and never on main. `SET TIMESTAMP` defeats it, each overlap costs a scan, and it covers one of several ways in which a cascade goes wrong. |
| Have the source confirm every cascade | Chosen; see [unconfirmed-rows.md](unconfirmed-rows.md). The written values only decide whether clients wait for that. |
