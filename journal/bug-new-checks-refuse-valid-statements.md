# Three new checks refused valid statements

Found by an independent model's test.

- A first use of a function that had changed since the snapshot got 1412. Only a repeated use does now, except through a follower, whose reads the leader cannot see.
- `CREATE TABLE IF NOT EXISTS` under a READ lock got 1099.
- The proxy did not know that SHOW replaces `FOUND_ROWS()`, and ended the session.

**Test.** `test/repro/regression/new_checks_refuse_valid_statements.py`, which failed before this fix.
