# A mydumper directory lost its backslashes

Found by a tester, on real processes.

mydumper 0.10 escapes under the source's sql_mode and does not record it. The preflight now refuses a directory if that mode has NO_BACKSLASH_ESCAPES.

**Test.** `test/repro/regression/mydumper_directory.py`.
