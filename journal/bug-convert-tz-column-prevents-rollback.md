# CONVERT_TZ in a stored column gave NULL on the old source

Found by an independent model's test of an earlier fix (`convert_tz_column_prevents_rollback.py`).

Only the session's zone was checked against the source's tables. Named arguments are now checked too, and get 1235, as does AES under another block_encryption_mode than the source's.

**Siblings.** [A zone name from a column, and AES in DDL](bug-replica-stores-other-generated-values.md).

**Test.** `test/repro/regression/convert_tz_column_prevents_rollback.py`.
