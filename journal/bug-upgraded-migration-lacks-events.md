# An upgraded migration was refused for its events

**Found by** an independent model's test.

**Symptom.** `verify` reported them as missing, which blocked cutover and rollback.

**Cause.** Releases before 4e7f83e copied no events.

**Fix.** `verify` requires them only if the record says that they were copied, at the start or by a cutover.

**Test.** `test/repro/regression/upgraded_migration_lacks_events.py`.

**Cost.** None.
