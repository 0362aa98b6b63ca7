# A restored binlog file lacked its Rotate event

**Found by** an independent model's check of histories. `SHOW BINARY LOGS` differed by 44 bytes for good, and the position at the file's end was invalid on that node.

**Cause.** The node copied the file from a follower that had every transaction, but had not yet applied the common rotation.

**Fix.** A request for the file before a common rotation says so, and a peer does not serve its active file to it. The node takes the next peer's copy, or tries again.
Tying the refusal to `RequiresAlignment` failed: a node whose own boundary equals the common one counts as aligned already.

**Test.** `TestBackfillWaitsForRotationOfLaggingPeer`. **Cost.** None. A peer of an earlier release still serves the short file.
