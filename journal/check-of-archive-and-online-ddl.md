# Independent check of the archive, online DDL and the restructured switchover

The tester had not written the code under test. All runs used real processes on four cores of an overloaded host, on commits from 16ed00d0 to 29058e1d.

## Found

| Find | How | State |
|---|---|---|
| A repeated `ALTER TABLE ... DEFAULT NOW()` stored the time of the interrupted statement, and ignored `SET timestamp`. | Reading `resumeJob`, then a script | Fixed by its author in aef910b4. The script passes. |
| A restore lost up to a day of `SET GLOBAL` and changes to `root`. | A comparison after 30 groups of unusual statements | Its author made those start a backup. |
| A full store was not pruned if a fence was still to be written. | Reading | Fixed by its author. |
| `archive verify` passes without the manifest of an earlier backup. The files of failed backups stay until one succeeds. | Damage of objects; reading | Documented |
| An empty object was uploaded without `Content-Length`, so no backup completed through a proxy that requires it. | See [the archive](#the-archive). | Fixed |
| A learner closed its links 100 ms after a planned transfer. | The previous check | Fixed; see below. |
| A generated column from MySQL 5.7 has another value, which can crash the old source. | See below. | Open |

## The wrong index on MySQL 5.7

The previous check saw a virtual index miss rows after a rollback, with a leader of 637b8e9 in the run. The same script on today's release alone gives a correct index.
So that case needs the old release. The mechanism does not: a 5.7 replica puts the binlog's value of a virtual column into the index, and computes it again for an update.

Of five expressions, `CONCAT(id, ' ') = '1'` is 1 on MySQL 5.7 and 0 on the cluster. Every collation of 5.7 ignores trailing spaces, and `utf8mb4_0900_ai_ci` does not.
The next update of that row ended 5.7 with an InnoDB assertion. A 5.7 replica of 5.7 stays correct, so this is not MySQL's own behavior.
The script is `open/answers/mysql57_generated_column_has_other_collation.py`. A fix must give such literals and converted numbers a collation of 5.7, or reject the expression in the preflight.

## Learners at a planned transfer

A follower recognizes a transfer by the election's messages, and a learner receives none. It now assumes a transfer at every leader change.
After a leader is paused or cut off, a statement in flight on a learner therefore gets its error up to 1 s later. Voters are unchanged.
The alternative was a new field in the leader's messages, for a role that lasts only until a node has caught up. Permanent non-voters would justify it.
`TestVotersAndLearnersRecognizeALeadershipTransfer` covers the decision. No run has had clients on a learner process.

## The archive

| Tried | Count | Result |
|---|---|---|
| Three nodes with an encrypted archive, on SeaweedFS and in a directory, once with a retention of 15 s. Transactions on tables with and without a key, cascades, a trigger, accounts, updates of 30,000 rows and DDL. All disks were deleted after the last upload. | 3 runs; 10,800 transactions, 143 schema changes; 17 leader kills, 7 pauses, 6 transfers, 2 outages of the store | 29 restores were right: to the end, from earlier backups, to a time, and of single tables. A MySQL replica was equal in both runs that had one. No key reached a log or the status. |
| Load, cutovers, rollbacks, a recopy and `abort --discard`, with ship intervals of 0.3 s and 6 s | 8 cutovers, 6 rollbacks | Each restore was equal, and left the source unchanged. |
| An object deleted, emptied or with a flipped bit, after `disable` and `enable` | 42 | No restore passed over one that it needed. |
| `--tables` after cascades, `CREATE TABLE ... SELECT`, `EXCHANGE PARTITION` and swapped names | 12 | 8 equal, and 4 rejected with the missing name |
| Unusual statements, with a row of 40 MB and a transaction of 90 MB | 30 groups, of which the cluster accepts 16 | Equal, except for the settings above |
| A listing of two pages, under a prefix with a space, `+` and `é` | 3 restores | Two were equal. With the second page denied, the restore failed. |
| Two concurrent `backup` commands with one output | 3 | One succeeded each time, and its backup was equal. |

A replay opens its segments one at a time. Over 1,000 small ones took 25 s through a slow proxy, and a day has 8,640.

minio-go's listing, upload and retry code was read against the calls to it. A listing ends silently on cancellation, which `List` handles.
The paging test first failed, because its proxy read only `Content-Length`. Without TLS, the library sends an empty object in chunked encoding, and each unencrypted backup has one.
SeaweedFS accepts that, and a server that requires the length does not. `TestEveryUploadHasAContentLength` covers the fix.

## Online DDL

A build with a memory budget of 128 KiB gave small tables many rounds.

| Tried | Count | Result |
|---|---|---|
| A leader killed before the commit, and then truncations, duplicates, swapped keys or other settings before the repetition | 21 | Right, except for the time above |
| Unique and primary keys beside writers that swap values, some with short-lived duplicates, against a second table | 48 statements, 7,500 transactions | No duplicate was accepted, no statement failed without one, and all indexes matched. |
| A new foreign key whose parent is truncated, dropped, swapped, updated or changed by a cascade, with and without a leader kill | 60 | Accepted exactly if no row lacked its parent |
| An interrupted rewrite, repeated on a node that had lost its disk: after large transactions, a recopy, or a rollback and a second cutover | 3 | Right |

## Migration

| Tried | Count | Result |
|---|---|---|
| Recorded histories on three and five nodes, from MySQL 8.4 and 5.7, with the proxy, without an option file, with an upgrade from 637b8e9, and with repeated loads | 7 runs; 291,000 transactions, 259 faults, 42 cutovers, 35 rollbacks | No violation |
| A rolling upgrade from 637b8e9 under writes: in each phase, with a kill inside the cutover or rollback, and with alternating old and new leaders | 7 from 8.4, 5 from 5.7 | Nothing lost or repeated |
| Counters, passwords, grants, definitions and a global setting that change until the freeze, also without the binlog | 13 each on 8.4 and 5.7 | 22 carried. The cutover rejected the 4 unlogged definitions. |
| Regression scripts about loads and differences, on a build that checks every load in one pass | 31 | All pass. |
| Switchovers between two clusters under writes, each with a kill of the command or of one or both leaders, some after its end. One primary came from MySQL. | 49, with 5,260 writes | Nothing lost or repeated. One repetition completed each failed command. |

## Changed tests and earlier fixes

- The test of an entry in transit keeps its timeouts, its 128 delays and its assertions. Only a race build sends fewer bytes, so it is as strict.
- The script for `AUTO_INCREMENT` series rejects a repeated committed ID across leaders, and any repeated ID under the first leader. That matches the promise. Later leaders' rolled-back IDs are not checked.
- The fix for `READ ONLY` transactions was read, and its script passes. Its term is taken before the first lock, so a lagging node can give a needless 1213, but no wrong answer.
- `TestFaultyStoreBlocksNoWriteAndLosesNone` now waits for the binlog before it restores from the first backup. The status promises only a restore from the last one. It keeps its assertions and adds a lost disk.
- The tests of `WatchTable` went with it. Those of the change log assert the exact keys of small and large transactions, but only for inserts. The model test of schema changes covers the rest.

## Not covered

- Amazon S3 itself, TLS to the store, `?credentials=role`, objects over 5 GiB, and a full disk during a schema change.
- The loss of all nodes while writes continue. Only `TestArchiveAloneRestoresADestroyedCluster` does that.
- The promotion of a standby, clusters of seven nodes, and the shorter freeze, which had not landed.
