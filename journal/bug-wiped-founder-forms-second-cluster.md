# A wiped founder formed a second cluster

Found by an independent model's test.

A node that had founded its cluster alone restarted empty, and acknowledged writes beside the real cluster. A node asked only the peers that its flags or its disk named, and ignored the members that kept dialing it.

**Fix.** `consensus/discovery.go` records each unknown sender of a Raft link and each peer that refuses one. Every query includes them, and a replica queries them under a leader too. A node listens for three election timeouts before it forms a cluster, or accepts a poll without a leader. It stops if the leader of another cluster has a quorum of its voters as voters. A mistaken `member add` elsewhere makes only a learner, and so stops nobody.

**What remains.** A founder that is cut off hears nobody; see [the rebooted founder](bug-rebooted-wiped-founder-in-partition-forms-second-cluster.md).

**Cost.** The first start of a cluster with peer addresses, and the start after all machines rebooted, take 1.5 s more.

**Test.** `TestFounderWithAnOutdatedDiskRejoins`.
