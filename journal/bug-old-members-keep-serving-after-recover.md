# A quorum of old members kept serving after `recover`

Found by an independent model's test.

They looked for another cluster only while they had no leader. Now they stop, also if a backup of their running cluster is restored at a voter's peer address by mistake. See [the shared cause](bug-wiped-founder-forms-second-cluster.md).

**Test.** `TestQuorumOfThePreviousClusterStopsAfterARecovery`.
