# A corrupt log beside a reboot waited for the operator

**Found by** an independent model's test. It was a cost of [the fix of K134](bug-old-disk-beside-empty-disk-loses-writes.md). Release 96ea947 recovers unaided.

**Symptom.** Three nodes lose power, and one returns with a corrupt Raft log. The others elected nobody until `member proceed-without`. Nothing was lost.

**Cause.** The node quarantines its log and then counted as empty. It and one rebooted voter are a quorum, and that voter cannot tell that its directory is no old copy.

**Fix.** The node salvages its term and last entry from the end of the log, if the batches from that entry on are intact, and reports them in the poll.
If an intact log is at least as new, the corrupt one had no committed entry that it lacks, so the node no longer counts as empty.
Batches that were destroyed without a trace after that end make it an old copy, as they do with any other log.

**Weighed.** The salvaged commit index alone is only a lower bound of the acknowledgements. Counting the node on that basis would lose a write that only it and an old copy had, as in K134.

**What remains.** If the end is damaged, or newer than both other logs, the nodes still wait for the command. The second case cannot be decided: an entry that only the corrupt log has is uncommitted if the others are current, and may be acknowledged if one is an old copy.

**Test.** `corrupt_log_after_power_loss_needs_operator.py`, `TestCorruptLogOfThreeNeedsNoOverrideIfAnotherLogIsAsNew`, `TestOldDiskBesideANewerCorruptLogElectsNobody` and `TestSalvageFindsTheEndOnlyIfItIsIntact`.

**Cost.** One optional field in the identity file and in the poll.
