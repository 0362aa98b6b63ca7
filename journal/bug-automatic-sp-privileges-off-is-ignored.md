# Automatic sp privileges off is ignored

Found by an independent model's test (`automatic_sp_privileges_off_is_ignored.py`).

**Symptom.** Trigger: the source has that setting so that grants survive DROP and CREATE of a procedure. The procedure is redeployed after the cutover. Result: error 1370, because DROP PROCEDURE removed the grant.

**Cause.** An earlier fix introduced it. AddRoutineGrants (accounts/definer.go, a055027) is unconditional, and the variable is still in serverSpecificVariables.

**Fix.** The variable is migrated and obeyed.

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.
