# A program that ended in a comment stopped the load of a dump

Found by a tester, on real processes.

**Cause.** mysqldump appends the delimiter, and for a trigger the end of its version comment, to the body's last line. The splitter skipped both as a comment, and reported a truncated dump.

**Fix.** A delimiter at the end of a comment counts if the next line is a DELIMITER command.

**Test.** `TestInProcess/DumpWithTrailingComments`. **Cost.** None.
