# A long corrupt range of the binlog was never repaired

Found by an independent model's test.

`readPatch` gave up after 16 MiB. It now reads on to the end of the range, to check that both files agree there, and writes 16 MiB at a time. Each step reads the rest of the range from the peer again.

**Test.** `test/repro/regression/large_binlog_corruption_is_never_repaired.py`.
