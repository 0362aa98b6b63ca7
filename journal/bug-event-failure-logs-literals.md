# A failed event logged literals

Found by an independent model's test (`event_failure_logs_literals.py`).

**Symptom.** The log had the error's message, with values of rows.

**Cause.** The scheduler logged the whole error.

**Fix.** It logs the number and SQLSTATE.

**Test.** The script, now in test/repro/regression.

**Cost.** The log says less about why an event failed.
