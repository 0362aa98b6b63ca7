# The migration opens the source's tables in the global mode

## Problem

MySQL parses and resolves a table's expressions in the session that opens it, and caches the result. After a load, 3 of 8 cached objects of one table stored
a zero date for the application's `INSERT IGNORE`, where it had stored NULL. [An earlier fix](bugs-load.md#migration-mode-stays-in-table-cache) copied only some members of
the global mode, because the readers seemed to need `ALLOW_INVALID_DATES` for key bounds and for virtual columns.

## What stays in the cache

One session opened a table of 15 generated columns with one setting changed, and another inserted a row.

| Setting of the opener | Stays in |
|---|---|
| Date modes, for `STR_TO_DATE`, and `NO_UNSIGNED_SUBTRACTION` (known before) | 8.4 |
| `NO_BACKSLASH_ESCAPES`: a backslash in a literal doubles | 5.7, 8.0.21, 8.4 |
| `lc_time_names` | 8.4. The migration never sets it |
| `collation_connection`, for `HEX(id) = 'a'` | 5.7. Each client sends its own, so there is no neutral value. Ours is utf8mb4's default |
| `time_zone`, `div_precision_increment`, `default_week_format`, `character_set_results` | None |

## Choice

Every `source.Conn` takes the members that can affect an expression from the global mode. That had four consequences.

- **Bounds.** `day >= '2020-02-30'` gets error 1525. The first plan was a valid neighbor for the range and `day + 0` for the exact test. It would rescan all zero dates of a key
  `(day, id)` for each range. A number, `day >= 20200230`, turned out to be an exact index range in all three versions. Two traps: a short number is read as a two-digit year, and
  `day = 20200230 AND id = 1` found nothing in a covering index, while `>=` with `<=` did. Years below 1000 and fractions keep the first plan.
- **Escapes.** Under `NO_BACKSLASH_ESCAPES`, `Conn` converts the literals of each statement. Statements that open no table, such as those on accounts and events, run in a mode of their own.
- **Definitions with a zero date,** in a view or a default, fail in a strict mode. Such a statement is repeated with all dates allowed. Its first attempt has left the tables in the cache.
  If another session takes that object between the two attempts, the second opens one in the permissive mode. Only such definitions have this window.
- **Virtual columns** are now computed in the global mode, so [their values come from the index](indexed-virtual-values.md).

A `SET_VAR` hint was not tried: 5.7 lacks it, and `SHOW CREATE TABLE` also opens a table. An application whose sessions differ from the global mode meets our cached objects as it meets those of any default client. No mode of ours suits applications with two modes (`load_caches_global_mode_on_source.py`).

## Tests

`TestSourceWritesAreUnchangedByTheTablesThatTheMigrationOpened` and `TestKeyRangesEndAtZeroAndInvalidDates` in test/load.

## The old source after a cutover

A replica evaluates `STR_TO_DATE` in the cached mode too. MySQL's own replica stores NULL for its source's zero date once a strict reader has opened the table
(`TestMySQLsOwnReplicaParsesAZeroDateInTheCachedMode`), so that is not the cluster's fault. A rollback, however, makes such a replica the only copy.
[Error 1235](bugs-cutover.md#rounded-invalid-date-stops-old-source) covers the session's and the global mode, but not a reader with a third.

| Option | Why not |
|---|---|
| Refuse every zero date until `finish` | It breaks applications whose global mode allows them |
| Compare the table after each such write | With steady writes, the scan falls into the freeze |
| Record the keys, and refuse writes beyond a limit | The application would fail after its 10,001st zero date |

The transaction now records the key of each such row, and the freeze compares them with one query for each table. Beyond 2,000 keys, and where a key cannot show the difference, it
changes a record that is part of the table's revision, so the whole table is compared. In that case steady writes can make a rollback time out. Only rows with a zero date pay for a record, and only
tables with `STR_TO_DATE` for two more evaluations. The test is `TestRollbackFailsIfTheOldSourceParsedAZeroDateInAnotherMode` in test/migration.

The records of single rows are [since replaced](bug-rollback-misses-other-generated-value.md) by keys in the memory of the leader.
