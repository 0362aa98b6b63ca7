# A membership change was forgotten after a crash

Found by an independent model's test.

A commit index was stored only with the next entries, so the nodes waited for a retired machine. The appender now stores the commit index of a configuration, the leader answers only after that, and the identity follows every configuration. A change costs two more syncs on each node.

**Test.** `TestLastMembershipChangeSurvivesAPowerLoss`.
