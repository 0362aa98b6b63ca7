# A dropped routine kept its grants

Found by an independent model's test (`dropped_routine_keeps_grants.py`).

**Symptom.** They applied to a new routine of that name, and revoking them stopped the old source.

**Cause.** DDL never changed the accounts.

**Fix.** `AddRoutineGrants` changes them in the transaction of the DDL, for clients, the stream and a replay. As in MySQL, `DROP DATABASE` keeps them.

**Test.** `testRoutineGrants` in test/clients/definer_privileges_test.go, which also runs on MySQL.

**Cost.** None measured; no format changes.
