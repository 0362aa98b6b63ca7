# One abandoned guard kept every later snapshot from starting

**Found by** a run of `TestMySQLWithoutOptionFilesUnderFaults` (seed 1) on saturated cores. The code is older than a400a097.

**Showed.** After two nodes were killed during the load, the new leader logged "the source never paused between commits" for four minutes, until the run was stopped.
The source had over 100 sessions with the [guard statement](snapshot-position.md), all but one in "Waiting for table level lock".

**Cause.** The guard's `FOR UPDATE` takes a table lock in the Performance Schema, so guards run one at a time, for 3 s each. A try gives up after 0.8 s, and did not end a guard that had not started by then.
Behind one guard of a killed leader, each try therefore added 3 s to the queue in about one second.

**Fix.** A try kills its guard in any case. In MySQL 8, a hint also ends the guard's wait after 1 s, in case its client has gone.

**Siblings.** No other statement of the snapshot outlives its try. In MySQL 5.7 a waiting guard of a killed leader still runs, once.

**Test.** `TestSnapshotStartsAfterAnAbandonedGuard`, on 8.4 and 5.7.

**Cost.** None.
