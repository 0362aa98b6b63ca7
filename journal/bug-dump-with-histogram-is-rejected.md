# A histogram stopped a dump

Found by an independent model's test.

mysqldump writes ANALYZE TABLE for it. The reader now ignores that statement.

**Test.** `test/repro/regression/dump_with_histogram_is_rejected.py`.
