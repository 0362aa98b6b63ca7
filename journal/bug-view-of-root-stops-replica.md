# A view of root stopped a replica

Found by an independent model's test.

**Symptom.** `root` created a view that calls its function. A MySQL replica stopped with error 1449.

**Cause.** The binlog omits `root`@`%`, and named it as the definer unless an old source was following.

**Fix.** The default definer is always logged as `root`@`localhost`, with the comment by which a replay or a standby restores it.

**Siblings and limits.** An explicit `DEFINER = root@'%'` is logged as written. A replica without `root`@`localhost` still stops.

**Rejected.** Replacing only the definer of views: the replica checks that of the function too.

**Test.** `view_of_root_stops_replica.py` and `replay_keeps_root_as_definer.py`.

**Cost.** A replica shows another definer than the cluster.
