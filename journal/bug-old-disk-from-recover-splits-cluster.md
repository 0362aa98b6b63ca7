# An old disk from after recover split the cluster

Found by an independent model's test (`old_disk_from_recover_splits_cluster.py`).

**Symptom.** A copy of the directory from just after `recover` elected itself in a partition.

**Cause.** That of [the copy from after a restore](bug-old-disk-from-restore-splits-cluster.md).

**Fix.** The same.

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.
