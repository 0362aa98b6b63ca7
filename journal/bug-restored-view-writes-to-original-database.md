# A view in a restored dump wrote to the original database

**Found by** an independent model's test (`restored_view_writes_to_original_database.py`).

**Cause.** `SHOW CREATE VIEW` kept the database before each table. MySQL omits it if it is the current one and the view reads no other, and `mysqldump` relies on that.

**Fix.** `parser.RemoveDatabase` applies the same rule when the view is shown, so stored views need no change.

**Remaining.** A restore still fails, with a syntax error, for a view that was written with `IGNORE_SPACE` or that contains `*/` in a comment.

**Tests.** The script. **Cost.** None.
