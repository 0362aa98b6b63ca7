# A table that mydumper read partly was loaded as complete

Found by a tester, on real processes.

mydumper 0.10 ends the file and writes its final line although its SELECT failed, so nothing in the directory shows the loss. Comparing the last key would miss it once the stream has added later rows.

**Fix.** Once the stream has brought the dump to a snapshot's set, and before anything is readable, `load/dump_count.go` counts the rows of each table of a mydumper directory on both sides. A table with another count is read from the source. That also covers a lost file.

The first version retried forever after a timeout, which MySQL 8 reports for COUNT(*) as error 1317 instead of 3024.

**Remaining.** The source's count is limited to 10 s, because the stream stands still meanwhile. A larger table, or one outside InnoDB, is served incompletely until the comparison that the cutover requires has found it.

**Test.** `TestInProcess/Mydumper`.

**Cost.** Up to 10 s of scanning on the source for each table.
