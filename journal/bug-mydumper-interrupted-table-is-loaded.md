# A table that mydumper read partly was loaded as complete

Found by a tester, on real processes.

mydumper 0.10 ends the file and writes its final line although its SELECT failed, so nothing in the directory shows the loss. Comparing the last key would miss it once the stream has added later rows.

The load is unchanged, and reads before the cutover lack the rows. The comparison that the cutover now requires finds them, and `migrate recopy` repairs the table.
