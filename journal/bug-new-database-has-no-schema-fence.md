# A new database had no schema fence

**Found by** an independent model's test.

**Symptom.** After a restart, a source without an option file accepted writes to a database that was created after the cutover.

**Cause.** The fence was set once.

**Fix.** The leader extends it twice a second, and at `finish`.

**Test.** `test/repro/regression/new_database_has_no_schema_fence.py`.

**Cost.** It first turned `super_read_only` off, which [could lose writes](bug-maintenance-lifts-source-fence.md).
