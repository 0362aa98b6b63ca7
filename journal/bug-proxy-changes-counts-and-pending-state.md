# The proxy changed counts, and misjudged some sessions

Found by an independent model's test.

Its analysis of the text took `CAST(... AS CHAR)` for a change of the character set and `FROM DUAL` for the start of a transaction, and missed `DROP TEMPORARY TABLES` and a renamed temporary table. Those four are fixed, at no cost; the tests are in `server/proxy/effects_test.go`.

A tester then showed that `EXTRACT(... FROM ...)` also dropped a pending `SET TRANSACTION`. Ignoring every `FROM` in parentheses failed: a cutover closed sessions whose derived table had consumed the setting. A `FROM` now counts if it belongs to a query and names a table.

Two more are fixed, and tested by `test/repro/regression/proxy_changes_row_count_and_drops_savepoint.py`:

| Case | Fix |
|---|---|
| `ROW_COUNT()` after an error was 0, not -1, because of the proxy's ping | A `COM_SET_OPTION` that changes nothing follows the ping, and its EOF packet restores -1. That costs one round trip for each error. |
| A move dropped a procedure's `SAVEPOINT` from before any use of a table | MySQL does not report it, and assuming one after each `CALL` would end idle sessions. Such a session now ends with 1152 only when it names a missing savepoint. |

**Still open.** `FOUND_ROWS()` after `SET NAMES`, with a prepared statement open: `test/repro/open/answers/proxy_changes_counts_and_pending_state.py`. Reading the settings at each preparation would replace the count there instead. Session tracking could supply them; that was not tried.
