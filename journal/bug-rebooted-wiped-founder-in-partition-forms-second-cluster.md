# A rebooted founder formed a second cluster in a partition

Found by the model that wrote [the first fix](bug-wiped-founder-forms-second-cluster.md), which had called it unfixable.

A cluster grew from one node to three. The first lost its data directory, or got a copy from when it was alone, rebooted, and started while it was cut off. It acknowledged writes alone. Its list of added voters was only in the witness directory, which a reboot empties, and an old directory never consulted it. The advice to name the others in `--peers` did not help an old directory either, because their silence was ignored.

**Fix.** While there are voters that `--peers` does not name, a node syncs its configuration to `/var/tmp/transload-UID` too (`consensus/external_membership.go`). An empty node waits for those voters. An old directory adopts that configuration, and then polls them like any rebooted voter. An only voter without a witness also waits for each initial peer that was never a member.

**What remains, and why.** A first start with `--peers` naming only the node, or with none, is documented to serve without any other machine. A node's actions depend on its flags, its machine's files and the messages that it receives. On a new machine in a partition, all three equal those of such a first start, so it serves. Nothing that the cluster does earlier can change the files of a machine that does not exist yet, or deliver a message. That leaves the flags:

| Option | Why not |
|---|---|
| Require a flag or a command for the first start | Every documented start of one node with a peer address would stop working. Left in a unit file, the flag protects nothing. |
| Refuse `member add`, or the promotion, until the founder has restarted with the others in `--peers` | It breaks the documented way to add a node, and restarts the only voter. The new machine may still get the first flags. |
| Never let the founder be a voter again | It does not know that. |

The same argument holds for an old directory on a new machine, which equals a cluster of one that was moved. [A later change](explicit-founding.md) closed both cases. A container without a volume for `/var/tmp` counts as a new machine.

**Cost.** One small file outside the data directory, which the systemd unit must allow. To reuse a wiped founder's flags for a new cluster while the earlier voters do not run, pass `--trust-disk` once, now also after a reboot.

**Test.** `TestFounderWithAnOutdatedDiskWaitsInAPartition`.
