# Numbering rows gave other ids on a replica

Found by an independent model's test (`renumbering_corrupts_old_source.py`).

**Symptom.** After a rolled-back insert, ALTER TABLE numbered the rows from another counter on the old source.

**Cause.** The logged statement carried neither the counter nor the order of the rows.

**Fix.** It now has the AUTO_INCREMENT option. A partitioned table is numbered by partition, as in MySQL, and a comment tells a replay so. A table outside InnoDB is logged with ORDER BY its key.

**Siblings and limits.** KEY partitions, subpartitions, an existing column of a partitioned table, and a simultaneous change to InnoDB get 1235. An ordinary replica still numbers a keyless table in its own physical order, as a replica of MySQL does; that is refused while the old source follows. Logging all rows again was rejected, because it needs a TRUNCATE that readers of the binlog would see. Existing binlogs lack the counter.

**Test.** `TestReplicaAndReplayRepeatEveryKindOfChange` in test/binlog (script "numbering").

**Cost.** One more scan of a partitioned table.
