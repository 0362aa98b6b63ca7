# An old disk of a shrunk cluster served alone

Found by an independent model's test of [the stored membership](bug-rebooted-wiped-founder-in-partition-forms-second-cluster.md).

A cluster shrank to one voter and grew again. That node rebooted in a partition with a copy from in between, and acknowledged writes. It had stored no membership, because `--peers` named every voter, and it ignored those peers' silence, because they might be the removed ones.

**Fix.** After any removal, the membership is always stored. An old directory also finds it after a change of `--peers`.

**What remains.** On a new machine, such a copy equals a cluster that has stayed at one voter and kept its `--peers`, which must start.

**Test.** `TestOldDiskOfAShrunkClusterWaitsInAPartition`.
