# A default from MySQL 8.0.21 lost its emoji

Found by a tester, on real processes.

That version prints it as `?`, as 5.7 does. [The sjis default](bug-sjis-default-changes-bytes.md) has the fix.

**Test.** `test/repro/regression/mysql80_default_loses_emoji.py`.
