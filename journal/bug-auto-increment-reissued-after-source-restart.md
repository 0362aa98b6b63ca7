# An `AUTO_INCREMENT` value was given out twice

**Found by** an independent model's test.

**Symptom.** After a restart of the source, the cluster reused the id of a deleted row.

**Cause.** For a table outside InnoDB's dictionary cache, `information_schema.tables` shows the last used value instead of the next.

**Fix.** The cutover opens those tables first.

**Test.** `test/repro/regression/auto_increment_reissued_after_source_restart.py`.

**Cost.** One query in the freeze for every 50 such tables.
