# An empty founder ignored the rebooted members that polled it

Found by an independent model's test.

After a power loss, the members wait in their poll and open no Raft link. The [discovery](bug-wiped-founder-forms-second-cluster.md) noticed only Raft links, so the founder formed a second cluster without any partition.

**Fix.** A node without a replica also queries the unknown senders of polls. While a silent peer delays a poll, the failed addresses are dialed again, so that one dial falls within the discovery period. On the same machine, the [stored membership](bug-rebooted-wiped-founder-in-partition-forms-second-cluster.md) covers the case too.

**Test.** `TestFounderOnANewMachineFindsTheRebootedMembersThatPollIt`.
