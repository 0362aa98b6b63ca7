# A renamed parent cascaded only on the cluster

Found by a tester, on real processes.

After one ALTER TABLE that renames and copies a parent, MySQL 8.4 shows the children's keys with the new name but skips their actions, so the cluster deleted rows that the source kept. The binlog does not show when that ends. A first fix only copied the tables again, which failed for a delete after the copy. The stream now blocks the children, whatever foreign_key_checks is, and names the rebuild that repairs the source. For a source that is in this state for another reason, see [the sibling](bug-parent-renamed-on-cluster-loses-children-after-rollback.md).

**Test.** `test/repro/regression/renamed_parent_cascades_only_on_cluster.py`.
