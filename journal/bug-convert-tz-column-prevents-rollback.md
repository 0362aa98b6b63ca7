# CONVERT_TZ in a stored column gave NULL on the old source

Found by an independent model's test of an earlier fix (`convert_tz_column_prevents_rollback.py`).

Only the session's zone was checked against the source's tables. Named arguments are now checked too, and get 1235.

**Still open.** A zone name from a column, and AES_ENCRYPT under a session's block_encryption_mode, can also differ there.

**Test.** `test/repro/regression/convert_tz_column_prevents_rollback.py`.
