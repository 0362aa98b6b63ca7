# A restart deleted backups under DATA_DIR/backup

Found by an independent model's test (`backup_in_data_directory_is_deleted.py`).

**Symptom.** A confirmed backup was gone after a restart.

**Cause.** The node removed the whole directory of its checkpoints.

**Fix.** It removes only entries that are named like its checkpoints.

**Siblings and limits.** The node's other directories, such as `spill`, are still its own.

**Test.** `test/repro/regression/backup_in_data_directory_is_deleted.py`.

**Cost.** None measured.
