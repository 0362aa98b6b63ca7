# An old disk polled the voters of its old configuration

Found by an independent model's test (`old_disk_from_before_growth_loses_writes.py`, `old_disk_from_before_replacements_loses_writes.py`, `two_old_disks_from_before_growth_lose_writes.py`).

**Symptom.** In a partition, a minority of old or empty disks elected a leader without acknowledged rows. Afterward the nodes differed for good.

**Cause.** The faulty disks were a majority of the old configuration, which was all that the poll knew. A running node compared a leader's entries only with those that were committed before its start.

**Fix.** The poll also waits for every address in `--peers`, silent learners included. The configuration now records removed addresses, so that a power loss after `member remove` still needs no operator. A member at such an address is promoted only once every voter knows of it. A node compares appends with its current commit index, acknowledges only what it has compared, and takes no read index below the commit index at the start of the term.

**Siblings and limits.** If `--peers` is as old as the disk and the machine is new, the node's inputs equal those of a power loss in the smaller cluster, and no poll can tell them apart. Only a ban on promotions while a voter is down would close that, and it would block the replacement of a dead voter.

**P7 cannot hold without a current `--peers`.** Of A, B and C, let C die. The operator replaces it and grows the cluster to five. Then A and B start on new machines with their old disks and settings, C is repaired, and a partition hides the other three.
Two of five voters are old, which P7 covers. But A, B and C have exactly the files and messages of a power loss of the first cluster, from which it must recover unaided.
So one of three promises must yield: that recovery, the replacement of a dead voter, or P7 for stale settings. A ban on promotions while a voter is down does not help, since C was removed first.
The same holds for a disk from between the removal and the return of every later voter, whose addresses it records as removed.

**A leader of 96ea947** drops the removed addresses, and promotes a member at one without waiting for every voter. A configuration with such a member therefore excludes no address from the poll (`TestPollAwaitsARemovedAddressWhileAnEarlierReleaseCanLead`).

The rule for an empty disk beside a reboot was [withdrawn later](bug-old-disk-beside-empty-disk-loses-writes.md). The form with two old disks does not depend on it.

**Test.** The three scripts, `TestPollRuleOfADiskFromBeforeAMembershipChange`, and `old_configuration_test.go`.

**Cost.** After a power loss, the nodes wait for an address in `--peers` that never was a member, or that an earlier release removed. A re-added address stays a learner while a voter is down. The configuration has one more JSON field, which earlier releases drop.
