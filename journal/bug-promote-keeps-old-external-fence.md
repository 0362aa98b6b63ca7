# `promote` kept an old external fence

**Found by** an independent model's test.

**Symptom.** A source that returned was never fenced.

**Cause.** The record still said that the fence was the operator's.

**Fix.** `promote` clears that.

**Test.** `test/repro/regression/promote_keeps_old_external_fence.py`.

**Cost.** None.
