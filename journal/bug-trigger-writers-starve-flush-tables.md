# Writers with triggers starved FLUSH TABLES ... WITH READ LOCK

**Found by** an independent model's test (`trigger_writers_starve_flush_tables_with_read_lock.py`). It was a regression of [locking a statement's tables first](bug-repeated-statement-keeps-named-lock.md).

**Cause.** `LockDefinitions` took a shared intention lock on a table that the statement then wrote. An upgrade passes the waiting requests, so each later writer passed the table lock's request.

**Fix.** It takes the exclusive intention lock at once, after the global read lock.

**Siblings.** The same holds for `FOR UPDATE`, for the tables that triggers and functions write, and for the children of the statement's own cascades.
A cascade inside a program, or over two levels, still upgrades: locking every such table would block statements that MySQL lets pass.

**Tests.** The script, and a scenario in test/isolation. **Cost.** As in MySQL, a statement waits for `LOCK TABLES ... READ` of a table that its trigger only might write.
