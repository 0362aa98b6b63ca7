# Upgrade breaks routines without automatic grants

Found by an independent model's test (`upgrade_breaks_routines_without_automatic_grants.py`).

**Symptom.** Trigger: on 443ddc7, an account with CREATE ROUTINE but without EXECUTE on the database creates a procedure; the node is then upgraded. Result: error 1370 for the definer.

**Cause.** An earlier fix introduced it. a905a5a requires EXECUTE of the definer, but 443ddc7 stored no automatic grants, and the upgrade adds none.

**Fix.** CREATE ROUTINE stands for the definer's EXECUTE until that is revoked from the account, which a new optional field of the account records.

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.
