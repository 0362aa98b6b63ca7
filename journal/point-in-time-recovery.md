# Point-in-time recovery and incremental backups

A mistaken `DELETE` is replicated at once, and a backup lost every write since it was taken. Each backup also copied every file.

## Replay

`restore` runs the migration's stream against the original cluster, through a temporary Raft group of one without listeners.
Only this design was built; the others were rejected by reading the code.

| Option | Why not |
|---|---|
| Pipe `mysqlbinlog` into the restored cluster | It needs a second row applier behind the `BINLOG` statement, and checks no gap. |
| Replay on the running new cluster | Clients could read a partial state, and the replay would need its own record to survive a failover. |
| Read binlog files | A running node buffers its last events, and the checks for gaps and identity would need a second implementation. It would help after the loss of a whole cluster, and was [built later](continuous-archive.md). |

The stream relies on a later load or cutover in four places, and a replay has neither:

- It marks a table for a new copy when it cannot apply a change. A replay fails instead.
- It leaves accounts that the cluster created unchanged, and skips a statement that fails. A replay executes each as a client's statement.
- A batch drops a row that it both inserts and deletes, and with it the row's `AUTO_INCREMENT` value. A replay records the value of each logged row.
- It infers implicit indexes from the source's current definition. The backup's catalog is exact, so a replay does not.

## Incremental backups

A name and a size do not identify an sstable: each node numbers its own files, and a snapshot installation brings another node's numbers.
So the node hashes each file whose size the earlier backup has. That costs a read on both sides and no transfer.
Hard links keep the format at version 1 and each backup complete, where references to earlier backups would make deletion unsafe.
A node that cannot hash, such as one of an earlier release, supplies a full copy. Neither feature has been timed on large data.
