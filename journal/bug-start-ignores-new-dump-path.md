# A repeated start ignored its dump

Found by a tester, on real processes.

A start that resumes did not record `--dump`. It now does.

**Test.** `test/repro/regression/start_ignores_new_dump_path.py`.
