# `promote` ignored a running source after `finish`

**Found by** an independent model's test.

**Symptom.** Both sides accepted writes.

**Cause.** The check was skipped without a password.

**Fix.** It always runs: a refused login also shows that the source answers.

**Test.** `test/repro/regression/promote_after_finish_ignores_running_source.py`.

**Cost.** None.
