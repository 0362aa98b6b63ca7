# A cutover ran the times that MySQL had skipped

**Found by** an independent model's review.

**Showed.** A daily event's time passed while the source's scheduler was off. The operator turned that on and cut over within 5 minutes, and the cluster ran the time that MySQL had skipped.

**Cause.** The cluster continued after `LAST_EXECUTED`, which does not move for a skipped time.

**Fix.** Just before the attempt, the leader reads the state of the scheduler's thread together with the source's clock. A thread that waits for its next activation has started or skipped every earlier time,
so the recurring events continue after the second before that reading. That also covers the times within a restart of the source.

**Rejected.** The start of the attempt alone: a scheduler that is blocked, as by a global read lock, still owes earlier times, and they would be lost.

**Remaining.** A skipped time of the last 2 s still runs, and so do all if the thread is busy at that reading. So do those under an operator's `super_read_only`, on purpose.

**Test.** `cutover_runs_times_skipped_by_source.py`. **Cost.** One query before the freeze.
