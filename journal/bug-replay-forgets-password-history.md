# A replay kept no password history

Found by an independent model's test (`replay_forgets_password_history.py`).

**Symptom.** The restored cluster accepted an earlier password.

**Cause.** The replay had no global password policy.

**Fix.** It uses the backup's policy.

**Test.** `test/repro/regression/replay_forgets_password_history.py`.

**Cost.** None measured.
