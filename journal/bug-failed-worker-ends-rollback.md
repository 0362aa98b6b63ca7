# A failed worker of MySQL 5.7 ended the rollback

Found by `TestMySQL57AppliesInParallelForARollback`, which failed in 5 of 8 simultaneous runs, and by a lead of an independent model's test.

**Cause.** The leader recovers the workers that it has added, but a comparison that met the failure first ended the command.
And an applier's error was recognized only by its text, which a server without its message files leaves empty, so nothing recovered there.

**Fix.** The rollback waits for the stream again, within its timeout. An error number counts as an error.

**Test.** That test, which now runs without message files. It does not reach the empty text, which only the tester's timing-dependent script showed; that passes now.

**Cost.** None.
