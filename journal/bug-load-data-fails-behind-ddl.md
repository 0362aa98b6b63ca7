# LOAD DATA failed behind DDL

Found by an independent model's test (`load_data_fails_behind_ddl.py`).

**Symptom.** It got error 1412 after waiting for the table.

**Cause.** It forbade a new plan before it had the table lock.

**Fix.** It takes that lock before it asks for the file.

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.
