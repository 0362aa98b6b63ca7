# Equal binlog coordinates on every node

**Problem.** A node that installed a snapshot started a file at the snapshot's GTID. Files end by size, so its later boundaries differed too, for up to an hour.
A reader with a file and a position then got error 1236 from every other node behind the load balancer.

Only the last option was built. The others were rejected by reading the code.

| Option | Result |
|---|---|
| The file and offset in the replicated state | The state would depend on each release's event sizes. The logical clock's 64 KiB would have to go there too. |
| The node copies a peer's open file and clock | Under traffic, its apply must stop for a round trip to that peer. |
| The leader logs every rotation | The rebuilt node still lacks the start of its current file. |
| The rebuilt node requests one logged rotation | All later files are equal by the existing rules. The existing backfill replaces the earlier ones. `FLUSH LOGS` is the same entry. |

`SHOW BINARY LOG STATUS` and a dump wait for that rotation, so no client sees the node's own boundaries. An empty file keeps the need across a restart.
A node in that state does not offer its files as replacements. If no peer has a transaction, the node lists its own copy again.

**Cost.** The node fetches once more the binlog that it wrote while it caught up, and starts its backfill only after that catch-up. Nodes with different `--retention` still end their files at different times.

**Siblings.** The repair of a corrupt open file, and a lost manifest, also started a file on one node. They take the same path.

**Tests.** `TestRebuiltNodeGetsTheFilesOfItsPeers` compares every event with a peer's. `test/repro/regression/binlog_coordinates_differ_after_rebuild.py` uses real processes and `mysqldump`.
