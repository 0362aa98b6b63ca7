# Ten small privilege differences

Found by an independent model's test (`small_privilege_differences.py`).

**Symptom.** Any account lifted `sql_require_primary_key`, `10.0.0.5/24` admitted its subnet, a session's roles applied in its own definer view, and others.

**Cause.** Each was a missing or misplaced check. The roles applied because privileges were cached by account name alone.

**Fix.** Each now has the outcome that MySQL 8.4 gave. A routine whose definer is the caller keeps the roles, as it does there.

**Test.** `testStatementPrivileges` in test/clients/definer_privileges_test.go, which also runs on MySQL. `TestMatchPrefersTheMostSpecificHost` has the network.

**Cost.** None measured; no format changes.
