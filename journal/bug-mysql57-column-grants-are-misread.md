# Column grants of MySQL 5.7 were misread

**Found by** an independent model's test.

**Showed.** The preflight refused an account with a grant on the column `b c` or `é`, with a syntax error.

**Cause.** `SHOW GRANTS` of 5.7.20 prints column names without quotes. So `a,b` also reads as two columns.

**Fix.** The leader quotes each list with the names from `information_schema.COLUMN_PRIVILEGES`.

**Remaining.** The binlog's `GRANT` lacks the quotes too. A streamed grant on `a,b` is applied to `a` and `b` until the next copy of the accounts, at the latest in the cutover.

**Test.** `mysql57_column_grants_are_misread.py`. **Cost.** One query for each copy of the accounts from a 5.7 source with column grants.
