# A stalled follower's transactions delayed DDL and lock queues

**Found by** the fault benchmarks.

**Cause.** The leader rolled back such a transaction only if it held a row lock that another wanted, and one for each interval of its watch.

**Fix.** It also ends those that hold a table lock which DDL waits for, and the stalled ones in the same queue.

**Test.** `TestStalledFollowerDelaysNeitherDDLNorALockQueue`. **Cost.** Those clients lose their transactions a few seconds earlier.
