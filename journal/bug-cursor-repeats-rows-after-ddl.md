# A cursor repeated rows after DDL

Found by an independent model's test.

OPEN cleared its rows outside the body that is repeated after a schema change, so orders were billed twice. It now clears them in each attempt.

**Test.** `test/repro/regression/cursor_repeats_rows_after_ddl.py`, which fails on 443ddc7.
