# The stream waited forever for a commit that MySQL 5.7 did not send

**Found by** a run of CI, in which `TestAmbiguousCascadeIsNotServedAndOutlastsTheLeader` had applied 1-59 of 1-60 after two minutes. It did not repeat in 95 runs.

**Showed.** The migration was following, without a failure, and lacked the last transaction of an idle source. `migrate wait`, a cutover's drain or a snapshot's check for DDL
would wait until the source's next commit, which a fenced source never makes.

**Cause.** MySQL's `Binlog_sender::wait_with_heartbeat` in 5.7 and early 8.0 releases does not read the binlog's end again after its timed wait has expired.
A commit that signals between that timeout and the mutex is missed, and heartbeats follow. The test commits a whole number of seconds after the previous commit, which is the heartbeat's period.
That this happened in CI is an inference. It may also explain [the late runs](bug-late-runs-test-waits-for-an-outdated-set.md), which failed on 5.7 with events at whole seconds.

**Fix.** A heartbeat at the position of the previous one shows an idle connection; one during a search of the binlog does not. The stream and the snapshot's watcher connect again
when they stay idle without a transaction that the source had already reported.

**Siblings.** All other readers request transactions that were committed before they connect, or do not wait for a certain one.

**Test.** `TestCommitDuringAHeartbeatIsReceived` orders the commit and the timeout on a real 5.7, through a replica that does not read. It fails without either half of the fix.

**Cost.** Such a commit arrives up to about 6 s late.
