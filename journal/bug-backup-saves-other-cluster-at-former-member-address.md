# Commands act on another cluster at a member's address

**Found by** an independent model's test, `backup_saves_other_cluster_at_former_member_address.py`.

**Symptom.** Also `command_follows_member_address_to_other_cluster`. `backup` saved a drill node at the address of a removed member, and commands took that node for the leader.

**Cause.** The client took the first node that called itself a leader, and `backup` the first that answered. A restored copy has the same passwords.

**Fix.** A status counts only if its cluster has all given addresses as members, answers at most of them, or is the only one there. Otherwise the command fails. `backup` skips the nodes of other clusters.

**Siblings and alternatives.** Waiting for every given address was rejected: a paused node would delay each command by 2 s.

**Tests.** Both scripts, and `TestOnlyTheNamedClusterIsAccepted`.

**Cost.** With addresses that are no members' own, a silent majority of them delays a command by 2 s.
