# `member remove` left a quorum that depended on a corrupt voter

**Found by** an independent model's fault test, once: a node's Raft log was corrupted, another of the three members was removed, and the remaining two elected no leader.

**Cause.** A running node does not reread its log, so it answered as a healthy voter. With two voters its repair never began, because that needs a quorum of the others.
At its next start it lost its member ID, and no leader could admit it again. The removal also succeeded after the scrub had reported the corruption.
A node that had already restarted for its repair was not counted.

**Fix.** Before it removes a voter, the leader asks each remaining one for known corruption, and has it verify its log for up to two election timeouts (`consensus/removal_check.go`). A finding starts the repair at once.
The removal is refused if the intact voters are no quorum, unless the removed member is itself corrupt or silent, and so of no use to the repair.

**Remaining.** Corruption that neither the scrub nor this bounded read has reached, or that comes later, meets a cluster of two voters, which tolerates no fault.

**Test.** `member_remove_counts_corrupt_voter.py`. **Cost.** A removal takes up to two election timeouts longer if the logs are large.
