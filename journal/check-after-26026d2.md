# Independent check after 26026d2

The tester had not written the code under test. All runs were on four shared cores, unless stated otherwise.

## A slow 8 MiB entry lost its leader under the race detector

`TestEntryInTransitBeyondTheProgressTimeoutIsCommitted` failed in 2 of 12 concurrent runs with `-race -trace`. The first guess was Raft's copy of the entry in its loop. That was wrong:
the copy takes 0.14 to 0.24 s, but a blocked loop counts no ticks, and the leader stepped down six seconds later.

Both traces show the same cause. `SealFrame` checksums the 8 MiB frame, and the detector's check of that range cannot be preempted. It ran for 291 and 413 ms.
The garbage collector waited for it in `gcMarkDone`, and so did each goroutine that had to assist. Those were the followers' Raft loops or the readers of the links,
for 322 and 600 ms. The leader's loop kept counting ticks, and its election timeout is 200 ms. Stepping down was correct.

| Option | Result |
|---|---|
| Checksum in pieces | Not built. Every allocation and copy of the entry blocks in the same way, for up to 0.6 s. One of them is in the Raft library. |
| A longer election timeout | Not built. The test would take 30 s, and be less strict. |
| The same 128 delays, with chunks of 4 KiB in a race build (chosen) | 24 of 24 concurrent runs passed. |

The test was wrong only in a race build, where it measured the detector. Its timeouts and the time in transit are unchanged, and other builds still send 8 MiB.
Without the exception for an entry in transit, the race build fails too. `make test-race` skips nothing now.

## A planned leader change gave error 1180

Ten clusters on two cores reproduced the failure of `planned_transfer_fails_function_writes.py`. Stored functions were not the cause. The former leader holds new statements
during a transfer, and rejects them once it has stepped down. The follower closed its connection 100 ms after it knew the successor, so a later rejection was lost.
A round trip above 100 ms has that effect without any load.

A follower now recognizes a transfer by Raft's messages. It then keeps each link with a request in flight for up to 1 s more, which is the age that the promise covers.
A longer grace period for all changes would have delayed the failover from a paused or partitioned leader. Idle links still close after 100 ms, so a session learns of lost locks as early as before.

| Statements with 1180 | Before | After |
|---|---|---|
| 150 transfers each, on the same two overloaded cores at once | 57 | 0 |
| `planned_change_fails_writes_of_distant_follower.py`, three runs of about 165 writes | 31; 36; 38 | 0; 0; 0 |
