# A restore on one member's machine stopped the healthy majority

Found by an independent model's test.

An operator refilled a lost disk from a backup. The restored node founded a successor of the cluster at a voter's address, so the other two stopped as survivors of a replaced cluster, and the backup was served without later writes. Since an earlier fix they stop even while they have a leader.

**Fix.** At its first start, before it answers any peer, a restored node asks its initial peers and the backup's members, and exits if a quorum of the original cluster runs with it as a voter. `restore` itself does not refuse, because a point-in-time recovery on a member's machine needs the original running. `recover` is unchanged, since it requires `--accept-data-loss`.

**What remains.** A first start that cannot reach the majority equals one after its loss, and stops it when they meet: `test/repro/open/loss/isolated_restore_stops_healthy_majority.py`.

**Cost.** An optional field in the identity file, and up to 2 s at that start.

**Test.** `test/repro/regression/restore_on_one_member_stops_healthy_majority.py`.
