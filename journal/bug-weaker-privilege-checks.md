# Maintenance and temporary renames needed too little

Found by an independent model's test (`weaker_privilege_checks.py`).

**Symptom.** `ANALYZE TABLE` without `INSERT`, and the rename of a temporary table, succeeded.

**Cause.** The checks were missing.

**Fix.** They are added, also for `OPTIMIZE` and `REPAIR`.

**Test.** `testStatementPrivileges` in test/clients/definer_privileges_test.go, which also runs on MySQL.

**Cost.** None measured; no format changes.
