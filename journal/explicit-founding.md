# A cluster is founded on request

## Problem

A cluster grew from one node to three. The first node's machine was replaced, and the new one started with the same flags while it was cut off. It founded a second cluster and acknowledged writes. [An earlier entry](bugs-consensus.md#rebooted-wiped-founder-in-partition-forms-second-cluster) showed that its flags, files and messages equal those of a real first start. So the first start needs one more input.

## Options

| Option | Verdict |
|---|---|
| A flag for the first start | It stays in the unit file, and then protects nothing. |
| Found unasked if `--peers` names several nodes | A cluster can grow from two nodes to five, and both founders can lose their disks. |
| A request to a running node | Chosen. |
| The node keeps a request until its peers are up | A request could take effect hours after the command had failed. The command repeats it instead. |
| Each node decides the requests that it gets | Two requests to two nodes would need an agreement protocol. Forwarding them to the first initial peer needs none. |

The request is an administrative statement on the SQL port, which an empty node already authenticates with the bootstrap password. The forwarding uses the peer handshake.

`init` first asks every address of `--cluster` for its status. That catches a mistake that no node can see: two nodes without `--peers`, each of which would found its own cluster. It skips addresses that do not respond, so that the list may name nodes that are added later.

`cluster up` sends the request only if no node's directory names a cluster. It reads the directories instead of asking the nodes, because it may lack the password of an existing cluster. After all directories were deleted, it generates a password as for a new cluster.

An old directory of the only voter is the other half of the bug; see [the witness's lifetime](witness-lifetime.md).

## Cost

One runbook step. A script that starts `node` processes with peer addresses must run `init`. The first start takes as long as before, since the 1.5 s of discovery remain.

## Tests

`founding_test.go` in `internal/consensus`: no request, 20 concurrent requests on five nodes, an absent peer, a surviving member, and a power loss at each write. `TestInitFoundsOneClusterOnce` and `founder_on_new_machine_in_partition_forms_second_cluster.py` use real processes.
