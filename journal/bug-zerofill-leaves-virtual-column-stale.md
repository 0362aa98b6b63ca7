# ZEROFILL left an indexed virtual column stale

Found by an independent model's test (`zerofill_leaves_virtual_column_stale.py`).

**Symptom.** The column differed from its expression.

**Cause.** An input counted as changed only if its keys did.

**Fix.** ZEROFILL, its width and the collation of labels count too.

**Siblings and limits.** A first version also recomputed STORED columns, and the replica then differed: MySQL does so exactly if it copies the table. In that case it also recomputes those that depend on the time zone, and now so does the cluster.

**Test.** `TestReplicaAndReplayRepeatEveryKindOfChange` in test/binlog (script "changed inputs of expressions and partitions").

**Cost.** Those statements rewrite the table.
