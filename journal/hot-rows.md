# Hot rows that are read first

## Problem

`SELECT ... FOR UPDATE; UPDATE; COMMIT` on one row carried 794 tx/s, against 5,279 without the read. While it held the lock, the read
waited for three things in turn: the previous holder's commit, a round of probes that confirms the leader, and the apply of every
committed entry, which that round includes. A first snapshot after a lock did the same.

## What an answer needs

1. Every row in it is committed. Otherwise a client could see a value that a failover then loses.
2. No other leader had committed anything when the statement began. Otherwise the value could be stale (P4).

## A commit as the confirmation

Let entry E of term T be created after the statement began, and let E commit. Suppose that a leader of a later term had committed entry F before the
statement began. Both are in the committed log, along which terms never decrease, so E precedes F. But F was committed with its whole prefix, before E existed.
So there is no such F, and condition 2 holds. The argument uses no clock, and holds across membership changes.

The proposer publishes the sequence number of an entry's last transaction before it hands the entry to the log. A statement reads that number, its
`ProposalMark`, before its first lock. There are then three cases:

| The commit that the statement depends on | Confirmation |
|---|---|
| Pending, and proposed after the mark. This is every statement that has queued for a hot row. | That commit. No probe is sent, and nothing waits for the apply. |
| Pending, and proposed earlier | A round of probes, which now overlaps the wait for the commit |
| None, or committed | A round of probes |

A first snapshot uses the same rule with a mark of its own, and then waits for the apply of that commit.

## Options that were rejected

| Option | Why | Test that fails with it |
|---|---|---|
| Confirm only at `COMMIT` | A deposed leader answers `FOR UPDATE` with a stale row, and the client may act on it or roll back. | `TestIsolatedLeaderGivesNoAnswer` |
| Accept any pending commit | The acknowledgements of an earlier entry can be delayed past an election. | `TestCommitProposedBeforeAStatementDoesNotConfirmADeposedLeader` |
| Probe when the statement begins, or accept a commit that ended during the lock wait | It is linearizable, but a leader that was deposed during a wait of many seconds would still grant the lock. | `TestLeaderDeposedDuringALockWaitDoesNotRespond` |
| Return the pending row, and fail the `COMMIT` if it is lost | It breaks condition 1. | `TestDeposedLeaderDoesNotRespondWithARowThatItLoses` |

## The bound that remains

Each client computes its write from the value of the one before, and may see that value only once a quorum has synced it. So one row carries at most

    1 / (quorum commit + the client's round trips from the read's response to its COMMIT)

MySQL has the same bound with its own commit, which is two local syncs. No design that keeps condition 1 can put two such transactions into one sync.

## Result

Three nodes on one idle machine and one disk, with 4 cores for the leader and 2 for each follower. The benchmark's `hot-row` with 64 clients, three alternated runs of 2 s:

| | tx/s | Leader's CPU, µs/tx | Follower's |
|---|---|---|---|
| Before | 792; 809; 737 | 1,362; 1,340; 1,455 | 608; 596; 675 |
| After | 924; 912; 813 | 1,042; 1,118; 1,260 | 492; 488; 526 |
| One MySQL 8.4 | 854; 853; 875 | 875; 856; 816 | |

That is 1.15x, and 1.07x MySQL. **The target of 3x is missed**: it needs the whole bound above to take 390 µs, and it takes 1,100 µs here.
TPC-C on 4 warehouses did not change beyond its noise: 1,326; 1,579; 1,693 tx/s before, and 1,475; 1,520; 1,517 after.
