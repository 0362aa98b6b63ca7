# Three privilege checks differed from MySQL's (K66)

- **Found by:** An independent model's review, and a test of the fixes for the regression.
- **Symptom:** An upsert read a column through its row alias without `SELECT`. `CREATE ROUTINE` stood for any definer's `EXECUTE`. Since 119711f6, an account with only `GRANT OPTION` no longer saw its database.
- **Fix:** A column of the alias records a read of its stored column, and the error is 1143 as in MySQL. `CREATE ROUTINE` counts only for accounts from before this release, which may lack the automatic grants.
  `GRANT OPTION` was compared with MySQL 8.4 at each level: on a database it shows the database; on a table it also lists the table; on a routine it also permits `USE`; globally it shows nothing.
- **Kept:** `SUPER` can kill a `SYSTEM_USER` connection. It can remove the node anyway, the manual promises it, and `follower_accepts_revoked_privilege.py` depends on it.
- **Tests:** `testRowAliasPrivileges`, `testDefinerNeedsExecute` and `testGrantOptionAlone`, which also run on MySQL.
- **Cost:** An account that uses a row alias needs `SELECT` on those columns, as on MySQL.
