# A rollback kept a leftover fence

**Found by** an independent model's test.

**Symptom.** Both sides stayed read-only.

**Cause.** The next cutover took the fence of an abandoned attempt for the operator's setting.

**Fix.** The record marks the leftover, and the next attempt inherits the original settings, the scheduler's too. A rollback also says if the source was read-only before.

**Test.** `test/repro/regression/rollback_keeps_leftover_fence.py`.

**Cost.** None.
