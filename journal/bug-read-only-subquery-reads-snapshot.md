# A subquery of SET, DO or CALL read the snapshot of a READ ONLY transaction

A tester's lead, confirmed against MySQL 8.4.

InnoDB reads such a subquery's current rows under shared locks, also in a READ ONLY transaction. Here `CALL p((SELECT n FROM t))` passed the snapshot's value, because those locks were taken only in read-write transactions.

**Fix.** They are now taken on the leader, and a follower forwards a `DO`, `SET` or `CALL` if its text, views or routines have such a subquery (`sql/engine/subquery_placement.go`). If the transaction has a snapshot, they must have no plain read. `local` reads still take none.

**What remains.** On a follower, after the snapshot, a statement that also has a plain read, dynamic SQL or a commit; and any such statement until a rolling upgrade from 443ddc7 ends: `test/repro/open/answers/follower_program_reads_snapshot_in_subquery.py`. The program's plain reads need the follower's snapshot, and its locks the leader. Forwarding the arguments of `CALL` was tried and undone: a tester showed that reporting procedures then got error 1235. Reading the current rows without locks would make two such subqueries disagree, which neither MySQL nor the snapshot does. A complete fix needs locking scans over the link to the leader, which was not tried.

**Cost.** These subqueries now block writers, as in MySQL. A leader change rolls such a transaction back with 1213. A tester showed that it did so even if nothing was locked; an empty lock scope is now discarded.

**Test.** `TestSubqueriesOfAReadOnlyTransactionLockCurrentRows`.
