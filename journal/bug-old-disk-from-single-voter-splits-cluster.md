# An old disk of the only voter elected itself

Found by an independent model's test.

Its poll had nobody to ask. See [the shared cause](bug-wiped-founder-forms-second-cluster.md).

A copy that is cut off at its start cannot be told from a rebooted cluster of one, and still leads. Its entries may then differ from the cluster's at the same term and index. So an only voter accepts no other leader's messages, and `HasLedUnverified` keeps it from rejoining with its data.

**Test.** `TestFounderThatLedInAPartitionStopsAndNeverRejoinsWithItsData`.
