# An old disk beside an empty one elected a leader without the last writes (K134)

**Found by** an independent model's review of 046e1617, which had [added the rule](bugs-consensus.md#reboot-beside-empty-disk-needs-operator).

**Symptom.** Two of three nodes acknowledge a row. One loses its disk, and the other reboots with an old copy. The cluster elected a leader, and the row was gone without an error.

**Cause.** The poll accepted any minority of empty disks once all voters had responded. The polling node and the empty voters can be a quorum, so no responding directory need have the write.

**The rule cannot be made safe.** Take the copy at the moment at which the third node stops. The three nodes then have the same files as after a power loss at that moment that destroyed one disk.
A durable witness outside the data directory would tell a restored directory from a reboot, but not a rolled-back machine, and would cost a second sync for each append. It was not built.

**Fix.** The rule is withdrawn. The voters that respond with data must intersect every quorum, so a rebooted node waits beside one empty disk of three, or two of five. Even counts are unchanged.
The status names the remedy: `member proceed-without` now accepts an empty member, takes effect at once for it, and needs no restart.

**Siblings.** A node that had passed its poll lowered its vote floor by the same rule when the floor's holder lost its disk. It now polls again, and waits.
A majority of old disks still looks like a power loss, and is outside P7.

**Test.** `old_disk_beside_empty_disk_loses_writes.py`, `TestOldDiskBesideAnEmptyDiskElectsNobody`, and a new assertion in `TestPollRuleOnEveryStateOfSevenVotersOrFewer`.

**Cost.** The promise to recover unaided "even with a minority of empty disks" no longer holds for the largest such minority of an odd count. The two tests of that promise now require the wait and then the recovery.
The same wait, for the same reason, follows a reboot beside an old copy that its witness has detected, from which 96ea947 recovered unaided. An independent model's test found that the documents omitted this.
`TestRandomFaultsViolateNoGuarantee` plays the operator again, as before 046e1617, and only beside two disks that it has taken itself.
