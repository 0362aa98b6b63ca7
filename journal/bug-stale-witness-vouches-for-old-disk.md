# The witness of a previous machine vouched for an old disk

Found by an independent model's test.

A node moved to another machine and back, voted at once, and an acknowledged write was lost. No peer recorded that the member had run elsewhere.

**Fix.** Each start without a witness takes a higher incarnation number. Peers store it, unless their disk is full, before they answer the poll or serve the link, and refuse a lower one, which then discards its witness. A new member id at each reboot was rejected, because it needs a leader, and all machines may have rebooted.

**What remains.** A peer that was down from the move until the return knows nothing of it. With only that peer, the situation equals an ordinary restart. A stale witness of an only voter lets it lead for about 0.3 s, until it has queried the members that dial it.

**Cost.** The file `raft/incarnations`, one sync on each peer for each reboot, and an optional field in the handshake.

**Test.** `TestWitnessOfAPreviousMachineIsDiscarded`.
