# A recovery made an unfinished rollback look complete

**Found by** an independent model's test.

**Symptom.** `rollback` exited with 0 while the source lacked a row, and `abort --discard` then dropped its only copy.

**Cause.** The restore set the phase `rolled_back` without a drain.

**Fix.** The record says that the rollback is unfinished, and both commands refuse until `resume` has checked the source's position. `promote` accepts a source that answers in that state if it is fenced.

**Test.** `test/repro/regression/recover_completes_unfinished_rollback.py`.

**Cost.** None.
