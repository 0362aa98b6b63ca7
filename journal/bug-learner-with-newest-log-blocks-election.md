# A learner with the newest log blocked every election

Found by an independent model's reading. It was shown only in one process, on edited directories: it needs a power loss of all nodes within the sync of a promotion.

A leader sends entries before it has synced them. While a promotion is pending, the poll counts learners, so the learner's log became every voter's vote floor. No voter reached it, and a learner cannot campaign.

**Fix.** A voter whose log is a prefix of the learner's copies the rest (`consensus/learner_entries.go`). Ignoring the learner was rejected: if its promotion was committed, it and one old disk may have been the quorum of an acknowledged write.

**Cost.** One more peer service. An entry above 48 MiB does not fit its response; the node then waits and names `--trust-disk`.

**Test.** `TestPowerLossWhileOnlyALearnerHasSyncedItsPromotion`.
