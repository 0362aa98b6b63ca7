# A snapshot installation stopped a node's replicas

Found by an independent model's list of promises (GAP-18), and reproduced with a MySQL 8.4 replica.

**Symptom.** The guarantees said that the binlog is the same on every node. But the replica of a node that had just caught up from a snapshot got error 1236 and stayed stopped, although the node restored the files from its peers seconds later.

**Cause.** A dump looked only at the files that the node had at that moment.

**Fix.** Before it refuses a request, a dump restores earlier files until the request is valid or no copy is left. A running stream whose file is replaced ends without an error packet, so the replica reconnects. It first waits for the installation to end: without that, the replica of a paused node still got 1236.

**Text.** The rest of that sentence was wrong, and is corrected. Each node purges by its own clock and disk, and after a snapshot it begins a file at another transaction than its peers. A position in that file gets 1236 on another node, and never other events. Equal boundaries would need a peer's files before the node may apply its log.

**Siblings.** A new member, a damaged manifest and a missing file take the same path.

**Tests.** `TestDumpAfterSnapshotInstallationWaitsForBackfill` and `TestSnapshotInstallationLetsAConnectedReplicaReconnect`.

**Cost.** Such a request waits for the copies.
