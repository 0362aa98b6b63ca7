# The relay log had only 32 commits behind a waiting DDL statement

**Found by** an independent model's test of the fix of K17.

**Showed.** An `ALTER TABLE` waited for a table lock, and 400 inserts followed. The source and the leader died, and `promote` had 33 rows.

**Cause.** The goroutine that fills the relay log's queue blocked once 32 groups awaited the resolver. A source without a backlog gives one group for each commit, so the rest stayed in the socket.

**Fix.** When the resolver has finished no group for 250 ms, the reader continues as long as that queue keeps every transaction, which is up to 32 MiB. The further groups wait undecoded.
This also covers the other bound of the read-ahead, its size, and each other cause of a stall.

**Test.** `relay_log_omits_transactions_behind_ddl.py`. **Cost.** Up to 32 MiB more on the leader during a stall.
