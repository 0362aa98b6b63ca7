# The warnings of a moved session

**Problem.** The proxy exports an idle session's state a second after a cutover. Its queries replace the warnings on the source, so a later
`SHOW WARNINGS` or `@@warning_count` silently reported none.

| Option | Result |
|---|---|
| Copy the warnings with `SHOW WARNINGS` | Not tried: that statement replaces `ROW_COUNT()`, and the query of the counts replaces the warnings |
| Add `@@warning_count` to the query of the counts | Tried. On MySQL 8.4 it is never 0, probably because the parser's deprecation warning for `FOUND_ROWS()` replaces the earlier ones. |
| Read the warning count of each relayed response | Chosen. It needs no query. |

A statement that reads lost warnings ends the session with error 1152, like one that reads a lost `ROW_COUNT()`. A session without warnings is unaffected by a cutover.

**Siblings.** A read of the count beside table data, which moves the session at once, gets the same error, also after a rollback.
The cluster's session kept its warnings from before a rollback until the next cutover; a move now clears them. Only the first has a test.

**Tests.** `idle_proxied_session_loses_warnings.py` and `TestReadsOfEarlierWarningsAreRecognized`.
