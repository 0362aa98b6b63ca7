# CHAR to BINARY is refused where a table copy is not allowed (open)

Found by a comparison with MySQL 8.4 while fixing [the same fault for TEXT](bug-common-alters-stop-reverse-stream.md).

**Cause.** `requiresCopy` predicts a copy, but MySQL changes a column of equal size in place. The statement gets 1846 with `ALGORITHM=INPLACE`, and 1832 if it also makes a foreign key's column `NOT NULL`. Separate statements without that clause work.

**Fix.** None was tried. The padding of the values under each algorithm needs a comparison first.

**Test.** test/repro/open/progress/char_to_binary_is_refused.py, expected to fail.
