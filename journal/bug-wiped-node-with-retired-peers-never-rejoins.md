# A wiped node asked only its retired peers

Found by an independent model's test.

It ignored the leader that dialed it. See [the shared cause](bug-wiped-founder-forms-second-cluster.md).

**Test.** `TestWipedNodeWithoutRunningInitialPeersRejoins`.
