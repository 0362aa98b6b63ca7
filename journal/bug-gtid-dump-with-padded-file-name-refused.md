# A dump request with a padded file name was refused

Found by an independent model's test (`gtid_dump_with_padded_file_name_refused.py`).

**Symptom.** python-mysql-replication got 1236.

**Cause.** MySQL reads the name as a C string.

**Fix.** So does the cluster, in both commands.

**Test.** `test/repro/regression/gtid_dump_with_padded_file_name_refused.py`.

**Cost.** None measured.
