# The load kept the cluster's old programs

Found by a tester, on real processes.

It skipped each view and routine whose name existed. It now replaces them.

**Test.** `test/repro/regression/load_keeps_existing_programs.py`.
