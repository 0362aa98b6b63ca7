# REVOKE ALL ON *.* left grants

Found by an independent model's test (`revoke_all_keeps_grants.py`).

**Symptom.** The statement answered OK, but database and table grants and the grant option stayed.

**Cause.** It changed only the grant whose object is `*.*`, which is what MySQL 5.7 does. MySQL 8.4 removes every level.

**Fix.** It now shares the code of `REVOKE ALL PRIVILEGES, GRANT OPTION`. A statement streamed from 5.7 keeps the old meaning. `REVOKE ALL` on a database or table, and `REVOKE GRANT OPTION`, already matched MySQL.

**Test.** `testRevokeAllLevels` in test/clients/definer_privileges_test.go, which also runs on MySQL.

**Cost.** None measured; no format changes.
