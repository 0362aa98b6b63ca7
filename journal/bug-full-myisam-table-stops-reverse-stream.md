# A full MyISAM table stopped the old source

Found by an independent model's test (`full_myisam_table_stops_reverse_stream.py`).

**Symptom.** The cluster accepted rows beyond the file size that `MAX_ROWS` allows. The reverse stream stopped, and the rollback was refused.

**Fix.** After that error, the leader removes `MAX_ROWS` from the source's table and [refills](bug-large-memory-table-is-not-refilled.md) it. The limits of a repair apply.

**Rejected.** Refusing the rows. The limit is in bytes of the source's file, whose fragmentation the cluster does not know, so a safe bound would refuse writes that MySQL accepts.

**Test.** `TestRollbackEnlargesAFullMyISAMTable`.

**Cost.** It first turned `super_read_only` off, which [lost writes](bug-maintenance-lifts-source-fence.md).
