# Rules for MySQL's faults apply to a Transload primary

This also covers `renamed_parent_costs_standby_its_child_table`, `standby_never_compares_myisam_table` and `snapshot_on_primary_stops_standby`.

**Found by** an independent model's test.

**Symptom.** Plain DDL on the primary made the standby discard or block a table. A MyISAM table stayed unchecked forever. A node of the primary that was fetching its binlog stopped the standby for good.

**Cause.** Only a replay turned those rules off. The comparison took the engine's name for a lack of snapshots, and the stream took one node's `gtid_purged` as final.

**Fix.** Each connection of the stream knows whether its server is a cluster, and treats its DDL as a replay does. The record has `SourceIsCluster` for the comparison.
Whether a cluster's own GTIDs are purged is left to its answer to the binlog request, which waits for the node's peers.

**Siblings.** `UNION=`, `REPAIR TABLE`, and a new AUTO_INCREMENT key of a keyless table have the same cause. The comparison after that DDL reports a standby that has numbered the rows in another order.
The stream still asks a primary which indexes are implicit, because a copied definition does not show that.

**Cost.** None. **Tests.** The four scripts.
