# REVOKE ALL ON *.* refused an account with CREATE USER

A lead of an independent model's test, confirmed against MySQL 8.4. The statement was authorized like a partial revoke, and gave 1045. `CREATE USER` now suffices, as it does for `REVOKE ALL, GRANT OPTION`.

**Test.** `TestCreateUserPermitsRevokeAllOnEveryLevel`. **Cost.** None.

Two other leads were compared. A definer that had `EXECUTE` only through a revoked role behaves as in MySQL. An upsert's row alias needs no `SELECT` here, where MySQL gives 1143. That stays: the alias shows only the statement's own values, and a check would break programs that work today.
