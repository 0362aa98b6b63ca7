# Tests that failed now and then on a busy host

Found in earlier runs of the suite, without output. The consensus tests were then run on one shared core, with pauses of up to 0.5 s. That repeated the failures marked "seen"; the other causes come from reading.

| Test | Cause | Change |
|---|---|---|
| `TestFollowerFetchesMissedFilesAndSkipsACorruptCopy` (seen), `TestMembersAreAddedAndRemoved` | **The system.** Reports expired by wall time, so after a pause of its own a node held healthy peers to be unreachable. It then ordered a snapshot, or refused a leadership transfer. | A report expires only when its timeout has also passed in ticks, like an election timeout. `TestPauseOfANodeExpiresNoReport` |
| `TestRemovalThatLeavesNoQuorumIsRefused` (seen), `TestLeadershipEndsUpOnANodeThatCanApply` (seen) | A peer call or the request timed out during a stall. The refusal is documented and right. | None; see below. |
| `TestFileThatFailsValidationIsDownloadedAgain`, `TestProposalHasAnOutcomeWhenNothingIsApplied` | They assumed that the leader they had found still led. Threads without CPU time for 100 ms cause an election. | None; see below. |
| `TestCorruptTemporaryFileRollsTheTransactionBack` | It polled for a file that exists for milliseconds. If it missed it, the statement rightly succeeded. | A failpoint holds the statement between the file's last write and its first read. |

No timeout, workload or seed has changed.

**Cost.** After a pause, a node may show a dead peer as reachable for one more second.

**Tried and undone.** The consensus tests repeated a step after a measured stall or a lost term, and then passed 25 of 25 times on two shared cores with the same pauses. A review found that weaker on liveness, so they are again those of 443ddc7. Each passed at least 119 runs without a failure, on 32 cores with a load average of about 80. A stall of the whole process for over 100 ms at the wrong moment can still fail them.
