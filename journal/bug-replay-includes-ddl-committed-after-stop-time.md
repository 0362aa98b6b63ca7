# A replay included DDL that committed after its stop time

Found by an independent model's test (`replay_includes_ddl_committed_after_stop_time.py`).

**Symptom.** A dropped column was missing.

**Cause.** The statement's NOW() was stored as its commit time.

**Fix.** They are separate fields.

**Test.** `test/repro/regression/replay_includes_ddl_committed_after_stop_time.py`.

**Cost.** [Entry version 8](entry-version-8.md).
