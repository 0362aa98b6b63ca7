# The proxy changed counts, and misjudged some sessions

Found by an independent model's test.

Its analysis of the text took `CAST(... AS CHAR)` for a change of the character set and `FROM DUAL` for the start of a transaction, and missed `DROP TEMPORARY TABLES` and a renamed temporary table. Those four are fixed, at no cost; the tests are in `server/proxy/effects_test.go`.

A tester then showed that `EXTRACT(... FROM ...)` also dropped a pending `SET TRANSACTION`. Ignoring every `FROM` in parentheses failed: a cutover closed sessions whose derived table had consumed the setting. A `FROM` now counts if it belongs to a query and names a table.

Three cases remain in `test/repro/open/answers/proxy_changes_counts_and_pending_state.py`. No option was tried:

| Case | Option, and why not |
|---|---|
| `FOUND_ROWS()` after `SET NAMES`, with a prepared statement open | Reading the settings at each preparation would replace the count there instead. |
| `ROW_COUNT()` after an error is 0, not -1 | `COM_SET_OPTION` could replace the ping, but its EOF packet cannot carry the session state that a failed `CALL` has changed. |
| A procedure's `SAVEPOINT` before any use of a table | MySQL does not report it, and assuming one after each `CALL` would end idle sessions. |
