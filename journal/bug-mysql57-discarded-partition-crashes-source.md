# A recopy of a discarded partition seemed to crash MySQL 5.7.20

Found by an independent model's test. It is a defect of the tests' installation, not of Transload.

**Cause.** That build does not find its `errmsg.sys`, and InnoDB asserts `format != 0` whenever it reports a warning. With `lc_messages_dir` set, the read gets error 1814, a recopy blocks the table, and a first load stops with the remedy.

**What was tried.** Blocking the table at the streamed `DISCARD` prevented the crash, and was undone because it made the recopy after a quick `IMPORT` manual. A probe of InnoDB's dictionary then showed that even `IMPORT` crashed, which led to the assertion in the log.
