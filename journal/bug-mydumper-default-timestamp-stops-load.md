# An omitted column stopped a dump

Found by a tester, on real processes.

mydumper 0.10 omits a column with DEFAULT CURRENT_TIMESTAMP. Such a table is now read from the source.

**Test.** `test/repro/regression/mydumper_directory.py`.
