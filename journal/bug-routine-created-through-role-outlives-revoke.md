# Routine created through role outlives revoke

Found by an independent model's test (`routine_created_through_role_outlives_revoke.py`).

**Symptom.** Trigger: SET ROLE to a role with ALL on the database (not a default role), CREATE PROCEDURE, then REVOKE the role. Result: the account has EXECUTE and ALTER ROUTINE of its own and drops the procedure. A streamed CREATE PROCEDURE adds the same grants.

**Cause.** An earlier fix introduced it. AddRoutineGrants (accounts/definer.go, a055027) uses set.GetAccess(creator), which ignores the session's active roles.

**Fix.** The session's roles count. A streamed statement does not name its roles, so its grant may differ until the cutover copies the accounts.

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.
