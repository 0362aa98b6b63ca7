# A backup kept the source's password

Found by an independent model's test (`backup_after_delta_keeps_source_password.py`).

**Symptom.** An sstable had it after `finish`.

**Cause.** A delta snapshot's patch has metadata and rows in one file, which an excision only hides.

**Fix.** The backup's checkpoint also rewrites the rows of such files, which covers existing ones.

**Test.** `test/repro/regression/backup_after_delta_keeps_source_password.py`.

**Cost.** Each backup rewrites that key range until a compaction has split the file.
