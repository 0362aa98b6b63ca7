# Events ran on neither side after a recovery during a rollback

**Found by** an independent model's test.

**Symptom.** The operator lifted the fence as `migrate rollback` said, and the source's events and scheduler stayed off.

**Cause.** A recovered cluster does not change the source, and its remedy named only the fence.

**Fix.** The remedy also has the statements for the events and the scheduler. The leader does not run them, because the original of a backup may have cut over again.

**Test.** `test/repro/regression/recovered_rollback_leaves_events_disabled.py`.

**Cost.** None.
