# An online ALTER repeated its whole wait for readers

**Found by** an independent model's test of 88a68527, which caused it.

**Showed.** Beside one writer and transactions of under 1.5 s, `ADD KEY` took 42 s and blocked plain reads 15 times. An instant `ADD COLUMN` could exceed a `lock_wait_timeout` of 5 s.

**Cause.** Nothing applied the change log during the wait for readers, so its backlog made the statement release its locks and start over. Each wait also took two rounds of readers for each doubling from 250 ms.

**Fix.** The statement applies the log between its polls. A failed attempt is followed by one round, and the next one blocks reads for twice that time, up to 3 s, if that exceeds the doubled timeout.

**Test.** `TestChangesDuringTheWaitForReadersDoNotRepeatIt`. The tester's script takes 5.8 s and blocks reads twice, for 1.7 s; MySQL took 2.8 s, and blocked them for 2.7 s.

**Cost.** Reads can be blocked for 3 s at the second attempt instead of the fifth.

The last poll ran under the locks, which was [another bug](bug-slow-follower-prolongs-end-of-ddl.md).
Reads must wait for that poll, or its answer would be outdated. Writers need not; that was not tried.
