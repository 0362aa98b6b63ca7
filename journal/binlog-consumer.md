# The binlog as a consumer of the log

**Problem.** Apply encoded each transaction's binlog events, and synced them before an ingestion. An `UPDATE` of 500 MiB therefore stopped all commits for 4.5 s,
and for 3.3 s once the files were compressed. The pause grew with the transaction.

The difficulty is recovery. The binlog needs the catalog and some records as of each transaction. If storage is durably ahead of the binlog, it no longer has them.

| Option | Result |
|---|---|
| A queue in memory, drained before each flush and ingestion | Frees the apply goroutine, but an ingestion still waits for its own events |
| Give a large transaction a file of its own, and fill it in later | No coupling with the log. It changes the coordinates, needs a durable record of each pending file, and leaves small transactions on the apply path. |
| Let storage pass the binlog only between changes of the catalog | Nothing more to store, but an `ALTER` after a large transaction brings the pause back |
| **A second consumer with its own `State`, and a durable copy of it** | No commit waits, in any order of transactions. It costs a second decoding of each entry, and a file. |

## Gain

Three nodes with disks of 250 MiB/s. One `UPDATE` of compressible rows of 3,750 bytes runs beside 2,000 offered tx/s on another table. One run each, on a busy host.

| Build | Rows, MiB | Longest time without a commit, s |
|---|---|---|
| `89daf07a` | 500 | 4.47 |
| Compressed logs | 500 | 3.27 |
| The consumer | 500 | 0.03 |
| The consumer, and paced compactions | 1,966 | 0.17 |

An update of 2 GiB exceeds the limit of 4 GiB for a transaction's row images. The gain for the serial apply of small transactions was not measured by itself.

## Design

- Apply publishes its state, and then queues the entries. A batch without a client transaction is only its resulting state, so a migration's stream is not decoded twice.
- The queue holds at most 64 MiB. Beyond that the consumer reads the Raft log, which is the same code as after a crash.
- The **resume point** is a copy of the metadata keys at an applied index, written once the binlog is synced through that index. Copying keys needs no encoder, and includes any key that is added later.
  A flush and the log's compaction request an update. Its rate is limited by its size.
- The log is compacted only through the resume point. If an entry or a row file is lost anyway, the consumer skips to the applied state, and backfill closes the gap as after a snapshot.
- The binlog server gets the consumer's state instead of the applied one. Its rule that the files have a transaction before the state does still holds, so dumps, the archive and the rollback are unchanged.
- Apply waits once 8 GiB follow the batch in progress. Twice the backlog is subtracted from the disk space that is spare for large transactions.
- The binlog's mutex is free while a transaction is written. Before, the status and `@@gtid_purged` waited for a large one. A peer's request for the extent now waits for the backlog explicitly,
  because the peer concludes from the response that a file is lost.
- Offline commands have no log to read, so their apply waits for the binlog.

A member needs no feature for this: the bytes are the same. After a return to `89daf07a` from a crash, that release finds a gap and fills it from its peers.

## Checks

- Crash images at every file operation of the state machine, with a compacted log; a power loss behind a blocked consumer, with catalog changes in the backlog.
- Two runs of three nodes for about two minutes, with small and large transactions and DDL: a rolling upgrade, a return to `89daf07a`, 34 kills, stops and wiped disks.
  `mysqlbinlog --raw` then read identical files of 1.2 and 1.4 GiB from all nodes, and nothing was purged or skipped.
