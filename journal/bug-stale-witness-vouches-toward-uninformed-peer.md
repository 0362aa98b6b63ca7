# A stale witness vouched toward peers that had missed the move

Found by reading, by the model that wrote [the first fix](bug-stale-witness-vouches-for-old-disk.md), and then shown on real processes.

1. A node moved to a machine that did not reach one peer, and was admitted by the leader's barrier. Back on its previous machine, it elected a leader with that peer, and an acknowledged write was lost. Only peers that had seen a handshake knew the new incarnation.
2. The only voter moved, and the cluster then grew. Back on its previous machine it led at once, and stopped as diverged when the others dialed it. In one of four runs it had acknowledged writes by then.

**Fix.** Before the barrier, the node has its incarnation committed in the configuration, by a quorum without it. Each quorum with the earlier copy has a member of that one, who votes for no log without the entry. So every possible winner has the entry, and refuses the earlier copy's links and votes, even if it does not know that the entry is committed. The only voter now waits for the discovery period, and discards its witness if a peer has a higher incarnation or a newer configuration.

**What remains.** After a move with `--trust-disk`, no quorum has the entry, and a leader of 443ddc7 does not store it. The earlier copy and a peer that was down are then exactly as after an ordinary restart of two of three nodes, which must elect a leader. The same holds for an only voter that returns while it is cut off. [A later change](witness-lifetime.md) closed both. A second model checked this argument and rejected two more options without a trial: a witness that expires would stop a majority that was only shut down for long, and refusing commits after `--trust-disk` until the third node returns defeats the flag. It found [one case that could be fixed](bug-stale-witness-from-before-upgrade.md).

**Cost.** An optional field in the configuration, and one more entry when a node reboots while a voter is down. A cluster of one with a peer address starts 1.5 s later.

**Tests.** `TestPeerThatNeverReachedTheNewMachineRefusesThePreviousOne`, `TestOnlyVoterWithTheWitnessOfAPreviousMachineDoesNotLead`.
