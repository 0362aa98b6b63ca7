# `EXPLAIN` and `SHOW COLUMNS` checked other privileges of a view than MySQL

**Found by** a lead of an independent model's test, reproduced against MySQL 8.4.

**Showed.** `EXPLAIN` showed the tables of a view to an account that may not read them, where MySQL returns 1345. `SHOW COLUMNS` of a view was empty for an account with only `INSERT`.

**Cause.** `EXPLAIN` used the rule of `SHOW CREATE VIEW`. The columns came from a description of `SELECT *`, with its privilege check.

**Fix.** `EXPLAIN` needs `SHOW VIEW` on each view, even for its definer, and `SELECT` on some column of each table or view inside it. The listing binds the view without that check, and filters the columns as for a table.

**Siblings.** Nested, grouped and invoker views, `EXPLAIN` of writes, and views with a missing definer were compared. `PREPARE` of such an `EXPLAIN` still succeeds, and its execution fails.

**Test.** `testViewAccounts`. **Cost.** None.
