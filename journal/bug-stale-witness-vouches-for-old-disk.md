# The witness of a previous machine vouched for an old disk

Found by an independent model's test.

A node moved to another machine and back, voted at once, and an acknowledged write was lost. No peer recorded that the member had run elsewhere.

**Fix.** Each start without a witness takes a higher incarnation number. Peers store it, unless their disk is full, before they answer the poll or serve the link, and refuse a lower one, which then discards its witness. A new member id at each reboot was rejected, because it needs a leader, and all machines may have rebooted.

**What remained.** Peers that the new machine never reached, and the only voter; see [the second fix](bug-stale-witness-vouches-toward-uninformed-peer.md).

**Cost.** The file `raft/incarnations`, one sync on each peer for each reboot, and an optional field in the handshake.

**Test.** `TestWitnessOfAPreviousMachineIsDiscarded`.
