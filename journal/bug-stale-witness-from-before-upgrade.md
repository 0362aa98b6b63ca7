# The witness of a machine that was left before an upgrade vouched for an old disk

Found by reading, by a model that checked [the earlier argument](bug-stale-witness-vouches-toward-uninformed-peer.md), and then shown on real processes.

A node moved under 443ddc7, and the cluster was upgraded. Started on its previous machine, the node elected a leader with a lagging peer, and an acknowledged write was lost. Both copies had a witness and incarnation 0, so even a peer that was linked to the new machine accepted the old one.

**Fix.** The first start after the upgrade takes an incarnation that falls with the clock and is below those of starts without a witness. The copy that is upgraded second has the lower one, and is refused. A rising number would have favored the old copy.

**What remains.** An old copy that starts with the old binary sends no incarnation. It is accepted, because it equals a node whose upgrade was undone.

**Cost.** An optional field in the identity file, and one sync on each node for each upgraded one.

**Test.** `test/repro/regression/stale_witness_from_before_upgrade.py`, which loses the write on afe241f.
