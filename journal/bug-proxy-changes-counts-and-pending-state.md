# The proxy changed counts, and misjudged some sessions

Found by an independent model's test.

Its analysis of the text took `CAST(... AS CHAR)` for a change of the character set and `FROM DUAL` for the start of a transaction, and missed `DROP TEMPORARY TABLES` and a renamed temporary table. Those four are fixed, at no cost; the tests are in `server/proxy/effects_test.go`.

A tester then showed that `EXTRACT(... FROM ...)` also dropped a pending `SET TRANSACTION`. Ignoring every `FROM` in parentheses failed: a cutover closed sessions whose derived table had consumed the setting. A `FROM` now counts if it belongs to a query and names a table.

Three more are fixed, and tested by `test/repro/regression/proxy_changes_row_count_and_drops_savepoint.py`:

| Case | Fix |
|---|---|
| `ROW_COUNT()` after an error was 0, not -1, because of the proxy's ping | A `COM_SET_OPTION` that changes nothing follows the ping, and its EOF packet restores -1. That costs one round trip for each error. |
| With a prepared statement open, the proxy read the settings before `SET NAMES`, which replaced `FOUND_ROWS()` | It reads them before a `SQL_CALC_FOUND_ROWS` instead. That costs one round trip if a statement was prepared since. |
| A move dropped a procedure's `SAVEPOINT` from before any use of a table | MySQL does not report it, and assuming one after each `CALL` would end idle sessions. Such a session now ends with 1152 only when it names a missing savepoint. |

**Second fix.** That left the count of a plain `SELECT`, or with a preparation in between. Reading the settings at each preparation would replace the count there instead. Reading them before every `SELECT` would add a round trip to each prepared read. On MySQL 8.4 and 5.7, `SHOW VARIABLES` and `DO` replace the count too, but `SET sql_mode = @@sql_mode` keeps it, and its session tracking has the value. The proxy now reads the settings that way, so it no longer looks for `SQL_CALC_FOUND_ROWS`. That `SET` still replaces `ROW_COUNT()`, which only `EXECUTE` can observe; a session with a `PREPARE` statement therefore saves the settings before its next query or write. Test: `test/repro/regression/proxy_changes_counts_before_set_names.py`.

**Third fix.** The self-assignment sets `ROW_COUNT()` to 0, which an `EXECUTE` could read: 10 of 2,400 random statements differed from a direct connection. A cache of the settings would only have narrowed that. The proxy now omits the assignment before `EXECUTE` unless the count is 0 already. If that `EXECUTE` then changes the settings of an unsaved prepared statement, the session cannot move, and gets 1152 at the cutover.
