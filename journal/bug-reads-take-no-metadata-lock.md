# A repeated read returned another table's rows

Found by an independent model's test.

After a RENAME swap, or `DROP n, ADD n`, a REPEATABLE READ transaction silently read other values, because names resolve in the newest catalog. Such a read now
gets 1412, on any node; `test/repro/regression/repeated_read_after_ddl.py` checks that.

That left two differences from MySQL: DDL passed the transaction instead of waiting, and a read passed `LOCK TABLES ... WRITE` and saw half of its holder's work.

**Fix.** A read records its names on its own node (`txn/read_lock.go`), and the leader polls all nodes before DDL and `LOCK TABLES ... WRITE` (`txn/reader_wait.go`). The latter also
marks its names on every node. A read of a marked name waits on the leader, and replaces its snapshot before it releases the lock. A poll can be outdated, so a reader's
own wait is an edge of the deadlock graph only if it began before the poll.

| Rejected without a trial | Why |
|---|---|
| A lock on the leader for each read | Every follower read would cost a message to the leader. |
| Queue new reads behind waiting DDL, as MySQL does | Plain reads are promised never to wait for DDL. DDL therefore waits for two rounds of readers only. |
| Take DDL's table lock before waiting for readers | An idle reader would block all writers, and each transaction that reads and then writes would deadlock. |
| Let the stream wait for readers | A dump would cost the migration its position. |

Under a steady load, the transactions that DDL passed still got 1412, mostly for a new index. Such a repeated read is now planned again with the snapshot's catalog (`txn/repeated_read.go`), which also covers the stream's DDL.

DDL does not wait for readers while one of its tables is under `LOCK TABLES ... WRITE`: gh-ost loses writes unless its RENAME is queued before it unlocks.

An independent model's test found these faults in the first version:

- `LOCK TABLES` took its table locks before it waited for readers, so a reader's foreign key check deadlocked. It now waits first, table by table.
- A follower whose reports arrived, but that could not be dialed, added 2 s to each statement. It is now skipped until a probe succeeds (`one_way_partition_stalls_table_locks.py`).
- A follower released its locks at a redundant `SET autocommit` or `UNLOCK TABLES`, and kept them after a leader change had ended the transaction.
- A read kept waiting for a table lock that a rollback had ended (`rollback_leaves_read_waiting_for_table_lock.py`).
- A table that was replaced by a view, or the reverse, did not count as changed.

**Cost.** A round trip to every node for DDL on an existing table and for `LOCK TABLES ... WRITE`, and up to 2 s just after a node has stalled. An idle transaction now blocks DDL, as in MySQL. One more peer service, which earlier releases refuse.

**Test.** `TestPlainReadsTakeMetadataLocks`.
