# Column grants of MySQL 5.7 were misread

**Found by** an independent model's test.

**Showed.** The preflight refused an account with a grant on the column `b c` or `é`, with a syntax error.

**Cause.** `SHOW GRANTS` of 5.7.20 prints column names without quotes. So `a,b` also reads as two columns.

**Fix.** The leader quotes each list with the names from `information_schema.COLUMN_PRIVILEGES`.

The binlog's `GRANT` lacks the quotes too, so a streamed grant on `a,b` was applied to `a` and `b`. The stream now leaves a grant that contains such a column's name to a new copy of the accounts.

**Remaining.** A restore that replays the binlog of 5.7 has no such copy, and still applies the text.

**Test.** `mysql57_column_grants_are_misread.py`. **Cost.** One query for each copy of the accounts from a 5.7 source with column grants.
