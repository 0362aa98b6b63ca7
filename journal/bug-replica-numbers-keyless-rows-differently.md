# A replica numbers keyless rows in its own order, as it does behind MySQL

Found by the author of [the fix for replays](bug-replay-renumbers-keyless-rows.md).

**Symptom.** After `ADD id SERIAL`, rows have each other's ids on an ordinary replica, if their transactions overlapped.

**Cause.** The cluster numbers rows in the order of their inserts, and a replica in that of its applier. MySQL's manual describes the same for its own replicas.

**Why no logged statement can fix it.** The only clause that could fix the order is `ORDER BY`, which InnoDB ignores once the table has a clustered key. The order of commits would not do either: a replica that was loaded in parallel has another, and MySQL itself numbers by inserts. Until `finish` the statement is refused, so a rollback is safe.

**Logging the rows again** was tried between two MySQL 8.4 servers, which swap the ids in the same way. An update of every row after the statement corrects the replica if the new column is the primary key. But with a nullable unique column it stops the replica with error 1062, because the rows exchange their values one at a time. It would also send each row twice to every CDC reader. Emptying the table first needs two statements in one commit, which no log entry version can hold. Neither was built.

**Test.** `test/repro/regression/replica_numbers_keyless_rows_differently.py` runs the same statements on MySQL and on the cluster, each with a replica. The two sources agree, and so do the two replicas.
