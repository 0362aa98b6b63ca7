# A restored copy named the owner of a fence that had long ended

**Found by** an independent model's test of the fence's owner.

**Showed.** A cluster was switched to its standby and back. A copy that was restored with `--read-only` then refused a switchover, because that standby "has fenced this one".

**Cause.** Only `SET super_read_only` rewrote the owner's record. It survived `standby start`, and counted again whenever something else made the cluster read-only.

**Fix.** Each change of the access mode by a migration deletes the record. That also covers the fence of a rollback. A copy of a cluster that is still fenced keeps the owner.

**Test.** `restored_copy_keeps_stale_fence_owner.py`. **Cost.** None.
