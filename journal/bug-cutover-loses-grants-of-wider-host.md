# Grants of a wider host stopped working at the cutover

Found by an independent model's test (`cutover_loses_grants_of_wider_host.py`).

**Symptom.** A login as `app@localhost` lost what MySQL gave it through `app@'%'`.

**Cause.** MySQL matches database, table and routine grants by user name and client address while no role is active. We used the account alone.

**Fix.** `GetClientAccess` does the same, and a shared plan records which accounts matched. Grants of the anonymous user are not covered.

**Test.** `testGrantsOfWiderAccounts` in test/clients/definer_privileges_test.go, which also runs on MySQL.

**Cost.** Such a login gains privileges at the upgrade.
