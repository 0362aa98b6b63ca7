# A corrupt log beside a reboot waits for the operator (open)

**Found by** an independent model's test. It is a cost of [the fix of K134](bug-old-disk-beside-empty-disk-loses-writes.md). Release 96ea947 recovers unaided.

**Symptom.** Three nodes lose power, and one returns with a corrupt Raft log. The others elect nobody until `member proceed-without`. Nothing is lost. A corrupt sstable does not cause it.

**Cause.** The node quarantines its log and then counts as empty. It and one rebooted voter are a quorum, and that voter cannot tell that its directory is no old copy.

**Why the wait stays.** The commit index that the node salvages is only a lower bound of what it has acknowledged. Counting it as a voter with data would lose a write that only it and an old copy had, as in K134.

**Not tried.** The node could salvage its term and last entry from the intact end of its log, and report them as a floor for the votes.
That needs a proof that no later batch was destroyed, and new fields in the identity and the poll.

**Cost.** P9's repair needs one command if a voter reboots while one log of three, or two of five, is corrupt and no leader remains. The status names it. The limit of P9 and the troubleshooting page say so.

**Test.** `open/progress/corrupt_log_after_power_loss_needs_operator.py`, which also requires the hint and the repair after the command.
