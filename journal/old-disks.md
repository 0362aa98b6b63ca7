# Old and empty disks

## Problem

Raft assumes that a node remembers its votes and acknowledgements. A restored directory breaks that and looks like a restart. `TestTrustingAnOldDiskLosesAcknowledgedWrites` shows the loss on three nodes with the check turned off.

## Decisions

**The witness stores a batch sequence, not term, vote and index.** A log can legitimately get shorter and older when a new leader truncates it, so comparing last entries would raise false alarms. A counter of synced batches only grows. A token, replaced at each start without a witness, keeps a copy from another history of the directory from matching.

**One route without a witness, not two.** The first plan allowed either catching up with a confirmed leader or polling n − quorum + 1 voters. A leader that is confirmed without this node needs at least as many other nodes as the poll does, so the first route adds no availability. It is also harder: the node must not acknowledge anything before it knows the current term, or it could help a deposed leader commit. So an unverified node takes no part in Raft, and only polls. The poll must include a live leader, which may still count this node's forgotten acknowledgements.

**A node that lost entries keeps its data.** Under a new id its log is just an old, valid log, so it catches up by replay. Wiping it would cost a 1.5 TB snapshot.

**Entries carry the whole configuration**, with a version. A node can then adopt a newer one from a poll or a join reply and skip the entries that it supersedes. Joining, rejoining, bootstrap and missed changes all became one path.

**Answers of unverified nodes count.** Otherwise five rebooted machines would wait for each other forever. The price is that two old disks without witnesses vouch for each other. Requiring all four answers in that case would close the gap, but one dead machine would then block every restart after a power failure. The limit is documented.

## The poll of a majority was unsafe, in two ways

The two decisions above about the poll ("one route", "answers of unverified nodes count") were reversed later.

**Two old disks.** `TestOldDisksOfAMinorityElectNobodyWithoutTheOnlyCopy` failed on five and seven nodes. With f = n − quorum, a node must assume that it is stale itself, and that f − 1 of the unverified nodes that answer are too. So it needs `answers − min(unverified, f − 1) ≥ f + 1`. For odd n that has only two solutions: everyone answers, or a majority of verified voters does. A node that answers with an empty disk is known to be one of the f, so it counts as having answered. Four of five rebooted nodes cannot be told from two old disks beside a dead holder of the only copy, so no protocol can let them start.

**One old disk and a paused leader.** I was about to implement that count when I looked at what the silent voter may hold. If it is a paused leader with the old disk's forgotten acknowledgement, it needs one more, and one of the three polled voters can give it *after* it answered the poll. The old disk and the two others then elect a leader without the write. `TestForgottenAcknowledgementCompletesNoQuorumAfterThePoll` lost an acknowledged write that way with the original rule, and the count would not have helped. A forgotten vote works in the same way. Reading from a majority is not enough; the majority must also change, as in Michael, Ports, Sharma and Szekeres, "Recovering Shared Objects Without Stable Storage".

| Way to change the majority | Verdict |
|---|---|
| Crash vectors in every message, as in that paper | Raft's library would have to discard responses that it has counted. |
| Raise the polled voters' terms | Deposes a healthy leader, and a candidate's term has no bound that the poll can see. |
| The leader commits an empty entry without the node | Kept. It needs no "verified" flag, since only verified nodes take part in Raft. |

The cost: with an even number of voters, half of them verified no longer suffices. One rebooted and one dead node of four now wait, as one rebooted and one dead node of three always did.

`TestRebootedQuorumWaitsForAFourthNode` required four of five rebooted nodes to start, which is the unsafe state. It became `TestRebootedQuorumWaitsForEveryVoter`.

## Time to the first commit after a power loss

On separate machines, commits had paused for 7.6 s after a power loss of all five nodes. Locally (five processes killed under sysbench, witnesses deleted, files evicted from the page cache, 200 MB of rows) the pause was 2.8 s:

| Part | Time |
|---|---|
| Start and open, mostly reading the last two log segments cold, 64 MiB | 0.5 to 0.9 s |
| Poll | Under 0.1 s after the last node; there is no backoff |
| Election timeout | 0.65 s, overlapped by the replay |
| Replay of the entries that the state machine had not flushed | 1.9 s; it grows with the memtable |

The replay began only after the poll, so the pause was the slowest node's start plus a replay. Each node now replays while it polls, and any node that is ready can lead. The 7.5 s that one of the separate machines took to open its directory did not recur locally. Flushing more often would shorten the replay and cost compaction work all the time, so it was not done. Skipping the scan of the spare segment would save 32 MiB of reads and would miss a damaged first batch, so that stays too.

## What the seeded fault test found

200 schedules of 15 faults, on five nodes:

- First run: 4 schedules hung. The test had destroyed a third disk, because it checked "is a voter" before a read during which an old disk turned into a learner. I reversed the two checks. No value was ever wrong.
- Second run: 6 hung, all with two lost disks and a third node rebooted. That node needs three answers and only two voters exist. It had not appeared before because replacement was quick; I had just added a guard against a second process taking over a running member, and it delayed each replacement by an election timeout. The guard now looks at open connections, so the window is short again.
- The state itself is inherent: the third node could be a third lost disk. Assuming at most a minority of lost disks would let it vote, and would lose data silently when the assumption is false. It waits, and the test now applies the operator's override in exactly that state and goes on checking. 200 of 200 then passed.

A unit test also found that a lone member with an old disk retried forever instead of stopping: its final error wrapped the sentinel that means "rejoin".

## Can the tests fail?

Six bugs were planted one at a time, and each failed its test: no log sync, no poll, no floor for votes, a read without a quorum, no pin during a snapshot, and compaction past the flushed index.

## One empty disk of three beside a reboot

The two intact nodes wait for `--trust-disk`, like three of five beside two empty disks. Starting would be safe if at most a minority is damaged, and the change is one line in `evaluatePoll`. It was not made: the empty disk uses up the whole minority, so one old disk more would lose acknowledged writes without any sign. That decision was [reversed later](bugs-consensus.md#reboot-beside-empty-disk-needs-operator).
