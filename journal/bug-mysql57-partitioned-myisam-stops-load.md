# A partitioned MyISAM table stopped the load

Found by a tester, on real processes.

Its temporary copy cannot have partitions. The preflight now refuses it, like a large one.

**Test.** `test/repro/regression/mysql57_partitioned_myisam_stops_load.py`.
