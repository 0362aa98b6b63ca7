# DDL passed the transactions that began to read while it waited (K33, K109)

**Found by** an independent model's test. In READ COMMITTED, a second read had other columns, or the rows of a swapped table. In REPEATABLE READ, a reread after a write got error 1412.
Six sessions beside 20 statements showed 61 such transactions.

**Cause.** DDL waited for two rounds of readers and never blocked a read, so nothing excluded a later one.

**Fix.** DDL now commits only under the read keys of its names, after a poll that found no reader (`txn/reader_exclusion.go`). If there is one, DDL releases its table locks, so that the reader can still write,
and blocks new reads for 250 ms. If that is not enough, it releases everything, waits for two more rounds, and doubles the time. A read that has waited is planned again if its definitions have changed.
DDL that has worked under its table lock must keep it, so a reader that writes gets error 1213 there, as in MySQL.

**Rejected.** Blocking reads from the start, as MySQL does, lets one idle transaction stop a table. Waiting without ever blocking never ends under load.

**Queued DDL.** Behind `LOCK TABLES ... WRITE`, DDL must keep its position before the writers, or gh-ost loses writes, so it cannot wait for readers. It holds one more key instead, for which the reads behind that lock wait.

**Passed readers.** DDL still passes the readers of a silent node, and so does the stream. In READ COMMITTED, the next read then returned the rows of a swapped table. A session now keeps the catalog of each read lock,
and gets error 1412 if the name has other rows, columns or text (`ddl_passes_read_committed_on_silent_node.py`).

**Readers that move.** Those catalogs stayed on the node of the read, so a transaction that was passed on a follower saw the new definition after a write had moved it to the leader.
Each lock that a follower sends now carries a hash of its definition (`txn/read_definition.go`). Two siblings were real as well. A first read on the leader and a second on the follower missed the check,
so a follower forwards the read of a name that was redefined since the transaction began. A `READ ONLY` transaction that moved to the leader for a locking read lost its metadata locks without any fault;
it now sends them first, which costs one round trip. The test is `passed_reader_moves_between_nodes.py`.

**Tests.** `ddl_passes_readers_under_load.py`, and `later_readers` and `queued_ddl` in `TestPlainReadsTakeMetadataLocks`, which replaces the open script.

**Cost.** One more round trip to all nodes for each statement, and one to the leader for each node's next read of the table. A transaction's first read of the table waits for DDL's commit, and under load for the end of the open readers.
