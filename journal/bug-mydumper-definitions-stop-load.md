# A dot in a name, or ANSI_QUOTES, stopped a dump

Found by a tester, on real processes.

File names were split at the first dot, and definitions were parsed without ANSI_QUOTES. The names of databases now come from the files that create them, and definitions are parsed with that mode.

**Test.** `test/repro/regression/mydumper_directory.py`.
