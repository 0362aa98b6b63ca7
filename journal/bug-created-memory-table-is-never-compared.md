# A MEMORY table that the stream created was never compared

**Found by** an independent model's test.

**Symptom.** After a restart of the source, the cutover succeeded with rows that the source no longer had.

**Cause.** Tables outside InnoDB were compared only after a copy or DDL.

**Fix.** Every table needs a first scan, which for these engines is part of the freeze.

**Siblings.** An aborted attempt left such tables marked as compared, so a later restart went unseen. The abort now resets that; no test covers it.

**Test.** `test/repro/regression/created_memory_table_is_never_compared.py`.

**Cost.** Such a table lengthens the freeze.
