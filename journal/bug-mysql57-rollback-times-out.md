# A rollback to a slow source never completed

**Found by** `TestMySQL57TakeoverAndRollbackUnderFaults`, which failed in two of four runs of the suite beside other disk load. An independent model's history check met it with MySQL 8.4 too.

**Symptom.** Each `migrate rollback` timed out, and the cluster stayed writable.

**Cause.** Since [the fix for a power loss](bug-relaxed-source-loses-rows-at-power-loss.md), MySQL 5.7 syncs twice for each transaction, on one thread. On a saturated disk it applied 20 to 90 transactions
per second while the clients committed 175, so the lag grew from 6,000 to 32,000 during the repeated commands. The test failed in four of four such runs. Nothing tied the clients' rate to the source's.

**Fix.** While a rollback waits:

- The leader limits client commits to a fifth of the source's rate, unless the lag is low, would end by itself within half of `--timeout`, or is [too long](bug-futile-rollback-stalls-all-commits.md). The limit also covers the comparisons before the freeze.
- MySQL 5.7 gets 32 workers, which share their syncs. On the same disk it then applied 130 to 230 transactions per second instead of 20 to 35. After a restart of such a source the leader
  creates the channel anew, since 5.7 recovers workers from a relay log that it does not sync.

**A bug that this caused.** In one of 24 runs of the fault test, the workers stopped for good near a change of leader in the relay log. The error was not kept, and neither cut transactions nor deadlocks
reproduced it. After any error of its workers, the leader now creates the channel again, and returns to one thread if they then make no progress. A rollback compares all rows after such an error.

**Tried.** Freezing writes when the lag would drain within three quarters of `--timeout` did nothing for a larger lag, and is removed. The limit alone would need over four minutes for the measured backlog (extrapolated).
Workers from the cutover on would expose 5.7's parallel applier to every fault, for a rollback that may never come.

**Test.** `TestRollbackThrottlesWritesForASourceThatCannotKeepUp`, `TestMySQL57AppliesInParallelForARollback`, `TestComputeCommitLimit`, and the unchanged fault test.

**Result.** On a busy disk, with 8 ms added to each sync of MySQL, the 5.7 fault test then passed 18 of 18 runs. Under the same delay, MySQL 8.4 applied about 100 transactions per second with its four workers.
A backlog of 17,000 shrank steadily, but took four minutes, which exceeded the timeout of `TestMySQLTakeoverAndRollbackUnderFaults`. More workers for MySQL 8 were not tried.

**Cost.** During the command, commits can take seconds, also if it then times out. A deadlock between workers costs a second. A 5.7 source still falls behind until a rollback is requested.
