# A standby followed a restored copy of its primary

**Found by** an independent model's reading of the code, and reproduced with a relay that changes its target.

**Symptom.** A copy that was restored for a test answered at the primary's address. The standby applied its writes, and could not follow the primary again.

**Cause.** Any server with the applied GTIDs was accepted, as the failover of a MySQL source requires. A cluster keeps its UUID at a failover, so another UUID is another cluster.

**Fix.** The standby retries until the address leads to its primary, or to a cluster that has taken over from that. `migrate resume --source URL` accepts any other.

**Sibling.** A load balancer can lead the check and the binlog's connection to different clusters. The reader therefore rejects a GTID with another UUID than the checked one.

A test of this fix found that a restored copy of the *successor* passed, because a restore keeps the record of the cutover. That record now has the UUID of the cluster that took over.

**Tests.** `standby_follows_restored_copy_of_primary.py` and `standby_follows_restored_copy_of_successor.py`.

**Cost.** After `recover` or a restore of the primary, its standby needs that command.
