# A planned leader change failed short READ ONLY transactions

Found by an independent model's test.

One that called a procedure or took a lock got 1290, 1213 or 1152. The leader's pause did not count it, since it had begun without needing the leader, and a follower tried only once to start its part there. Its first statement that may lock now passes the pause, and is repeated until a leader accepts it.

A tester then showed a cycle: the pause waited for `LOCK TABLES`, which waited for the metadata lock of a paused transaction. Such a transaction is now exempt (`TestPauseAdmitsAReaderThatBlocksDDL`). The same tester found that a transaction which a locking `SET` opens without autocommit still bypassed the pause, and got 1213. Such a statement now passes it too.

**Test.** `TestPlannedLeaderChangesFailNoShortReadOnlyTransaction`. **Cost.** Those statements wait during the pause.
