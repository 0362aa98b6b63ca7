# mysqli with a cursor reports "Commands out of sync"

Open. An independent model's lead, confirmed with PHP 8.2 against MySQL 8.4.

A node answers a request for a server-side cursor with the complete result. mysqli then buffers it at the first `fetch`, `store_result` or `get_result`, so those work, and so do other statements inside the loop. Only a statement between `execute` and that first call fails, in the client, and it is not sent.

No fix was tried: a cursor is a new feature, with results that are kept on the node under a memory budget and that the proxy would have to move at a switch.

**Test.** `test/repro/open/limits/server_side_cursor_is_not_opened.py`.
