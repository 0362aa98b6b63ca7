# Accepted account statements stopped the old source

**Found by** an independent model's test, with six statements.

**Showed.** The old source's applier stopped, and every rollback failed.

**Cause.** The cluster accepted a `REVOKE` on a system database, a rename to the same name, a user that differs only in trailing spaces, and a database name with one. Two more depend on the source:
`ALTER USER IF EXISTS` of a missing account under a password policy, and a column of `REVOKE` in another letter case than in its `GRANT`.

**Fix.** The cluster refuses the first four with MySQL's errors, except in a stream or a replay. During a rollback, the source [skips](bug-rejected-definition-prevents-rollback.md) any other account statement that it rejects, and the accounts are compared before it is unfenced.
That comparison ignores most options, so an `ALTER USER` of an existing account, and `SET DEFAULT ROLE`, are never skipped.

**Still open.** If the skipped statement had an effect, the rollback is refused until the account is dropped and created again. The `REVOKE` of the column has [its own fix](bug-column-revoke-in-other-case-stops-old-source.md).

**Tests.** `account_statement_stops_reverse_stream.py`. **Cost.** None.
