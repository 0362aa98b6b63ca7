# A reboot beside an empty disk needed the operator

Found by an independent model that compared the promises with those of 443ddc7.

Of three nodes, one loses its disk and another reboots before the first has rejoined. A majority has not rebooted and all machines are back, but no leader is elected. 443ddc7 does the same; its manual promised otherwise.

At first no fix was tried. The rebooted node may have an old disk, and the empty one has forgotten its acknowledgements, so a write that only those two had could be missing. But that takes two bad disks of three, which P7 already excludes.

**Fix.** If every voter responds, the node and the responding members with data need only be a quorum. Before, the others alone had to intersect every quorum. The two rules differ only for odd counts.

**Why it is safe.** With n voters, an entry is committed, or a leader elected, by q = ⌊n/2⌋ + 1. At most n − q disks are old or empty, and n − q < q. So one of the q has an intact disk. It is the polling node or has responded, since all have. The node's term and vote floor therefore cover that election and that entry. The count itself adds no safety within the bound: it only stops a node that can see that the bound is exceeded.

**Not adopted.** Four responses of five. Two of the four may be old, and the silent one may hold the only copy.

**Cost.** An empty minority and one more old disk now lose writes without a wait, if the remaining voters lack them too.

**Tests.** `TestPollRuleOnEveryStateOfSevenVotersOrFewer` runs the real rule on every assignment of intact, old, empty and silent to 1 to 7 voters. `TestRebootsBesideAMinorityOfEmptyDisksNeedNoOverride` runs 3 to 7 nodes, and `test/repro/regression/reboot_beside_empty_disk_needs_operator.py` real processes. The seeded fault test no longer plays the operator. Two tests that required the wait were deleted.
