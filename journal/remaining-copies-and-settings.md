# Earlier copies of a directory, and settings that the binlog omits

## A trusted move away from release 637b8e9

That release lets no witness expire. After a move with `--trust-disk`, its directory elected a leader with the node that had been down, and an acknowledged write was lost.

| Option | Result |
|---|---|
| Peers reject a lower or missing incarnation. | They already do. The partner in that election has never heard of the move. |
| Peers reject a process of 637b8e9 that was silent for 40 s. | Not built: the partner may have that release too. |
| `--trust-disk` has no effect until the operator declares the earlier copy deleted. | Chosen. Only the moved node is certain to have the new code. |

The identity has a new field, `has_expiring_witness`. It is set once this release finds the directory's witness, or takes part in Raft.
Release 637b8e9 drops it at each start. An upgrade in place and a move with a successful poll need nothing.
A reboot during the upgrade looks like a move, so `--trust-disk` then needs `--no-earlier-copy` too. The test is `trusted_move_from_earlier_release.py`.
The first version wrote the field from the appender, which raced with another writer of the identity. `TestRollingUpgrade` found that.

## Two copies of a restored directory

A copy on another machine served as soon as a majority responded. For the rest of the 40 s, the original could still start alone, as an old disk.

| Option | Result |
|---|---|
| The original also waits for a majority. | Built and dropped. A lone start after `restore` or `recover` is existing behavior: three tests and a script timed out. |
| The copy needs `--trust-disk`. | Not built. A restore in a separate container, or before a reboot, would need the operator. |
| The copy waits 45 s, as a trusted one does. | Chosen. Those restores take 45 s longer. |

Once the copy has served, the original can no longer start alone. `TestRestoredDirectoryThatMovedBeforeItsFirstStartWaitsInAPartition` shows that.
An original that starts within the 40 s and stays cut off still serves beside the copy. The only voter then runs twice, as after two restores.

## Session settings of streamed DDL, and named locks on MySQL 5.7

Both were compared with MySQL's own replica, and no code changed.

| Case | MySQL's replica | Transload |
|---|---|---|
| A stored column is added under a session's `div_precision_increment`, `default_week_format` or `block_encryption_mode`. | Serves the values of its global setting. | Has the same values. The automatic comparison then blocks the table until a recopy. |
| A table is created under a session's `default_storage_engine`. | InnoDB | InnoDB |
| A new session of the read-only 5.7 server asks for a lock that the writable side has granted. | Grants it, and rejects its writes. | The fenced source does the same. A rollback ends that session. |

An immediate recopy was not built, because it would block a table after each such statement, also under the global settings.
Neither was copying the source's present engine into the catalog: it may date from later DDL, and the engine decides whether cascades run.
The tests are `streamed_ddl_lacks_session_settings.py` and `fenced_mysql57_grants_locks_like_a_replica.py`, which a [later fix](bug-fenced-mysql57-keeps-granting-named-locks.md) has replaced.
