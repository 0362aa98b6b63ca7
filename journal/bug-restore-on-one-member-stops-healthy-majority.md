# A restore on one member's machine stopped the healthy majority

Found by an independent model's test.

An operator refilled a lost disk from a backup. The restored node founded a successor of the cluster at a voter's address, so the other two stopped as survivors of a replaced cluster, and the backup was served without later writes. Since an earlier fix they stop even while they have a leader.

**Fix.** At its first start, before it answers any peer, a restored node asks its initial peers and the backup's members, and exits if a quorum of the original cluster runs with it as a voter. `restore` itself does not refuse, because a point-in-time recovery on a member's machine needs the original running. `recover` is unchanged, since it requires `--accept-data-loss`.

**In a partition.** A second test cut the restored node off at that start, and the majority stopped when they met. Now the restored node stops instead, if it is still the only voter, a quorum of the original runs, and one of those voters has run since before that start. Both sides evaluate this from durations that each node measures itself, so no clocks are compared. The node then loses its witness, so that a restart asks its peers before it serves.

| Rejected without a trial | Why |
|---|---|
| A majority with a leader ignores every restore | Old members that are started by mistake after an intended restore would elect a leader and serve, or stop the cluster that has the newer writes. |
| Both keep running | The member's SQL address would serve the backup indefinitely. |
| The restored node serves only after a peer has joined | A restore must work when the other machines are lost. |

**What remains.** Until they meet, the restored node serves the backup as a new cluster, since its inputs equal those of an intended restore. Its writes stay in its directory. The original still stops if other nodes have joined the restored one, or if all its running voters were started later: both are the documented replacement. Its directories stay whole.

**Cost.** Two optional fields in the identity file, and up to 2 s at the first start.

**Tests.** `test/repro/regression/restore_on_one_member_stops_healthy_majority.py`, `TestNodeRestoredInAPartitionStopsWhenItMeetsTheQuorum`, `TestQuorumThatStartsAfterARestoreStops`.
