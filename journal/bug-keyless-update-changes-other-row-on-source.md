# The old source updated another row of a keyless table

Found by an independent model's test of an earlier fix (`keyless_update_changes_other_row_on_source.py`).

**Symptom.** With the rows ('1', '23') and ('12', '3'), an update of the second changed the first, and the rollback succeeded.

**Cause.** A MySQL 8.4 replica of MySQL does the same, and applies the delete of such a row correctly. Its hash scan evidently takes equal hashes for equal rows in an update.

**Fix.** While the old source follows, a keyless update is logged as a delete and an insert. The deletes of one statement share events.

**Cost.** Readers of the binlog see two changes, and the row moves to the end of the replica's table. That would change the numbers of a later AUTO_INCREMENT column, so after `finish` updates stay updates, and other replicas keep MySQL's fault.

**Test.** `test/repro/regression/keyless_update_changes_other_row_on_source.py`.
