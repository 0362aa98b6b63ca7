# A GTID ahead of the cluster hid a skipped write from the rollback

**Found by** an independent model's test of the fix of K15 (`gtid_ahead_of_cluster_hides_skipped_write.py`).

**Showed.** An administrator committed the cluster's next GTID and a later one on the old source. The applier skipped one update, and the rollback succeeded without it.

**Cause.** The search of the source's binlog waits at a GTID that the cluster has not reached, because a comparison would precede that transaction. The rollback took that for the end of the search.

**Fix.** In the rollback's freeze, such a GTID makes every table pending. The search keeps its position, so it still acts if the rollback is aborted and the cluster reaches the GTID later.
The check of `gtid_purged` waits in the same way, and has the same rule.

**Test.** The script, for both. **Cost.** That comparison is in the freeze. The source cannot reconnect, as `migrate resend` needs, until the cluster has reached the GTID.
