# A subquery of SET, DO or CALL read the snapshot of a READ ONLY transaction

A tester's lead, confirmed against MySQL 8.4.

InnoDB reads such a subquery's current rows under shared locks, also in a READ ONLY transaction. Here `CALL p((SELECT n FROM t))` passed the snapshot's value, because those locks were taken only in read-write transactions.

**Fix.** They are now taken on the leader, and a follower forwards a `DO`, or a `SET` with one assignment, that has such a subquery and no stored function. `local` reads still take none.

**What remains.** All other such expressions while the transaction runs on a follower: `test/repro/open/answers/follower_program_reads_snapshot_in_subquery.py`. The program's plain reads need the follower's snapshot, and its locks the leader. Forwarding the arguments of `CALL` was tried and undone: a tester showed that reporting procedures then got error 1235. Reading the current rows without locks would make two such subqueries disagree, which neither MySQL nor the snapshot does.

**Cost.** These subqueries now block writers, as in MySQL. A leader change rolls such a transaction back with 1213. A tester showed that it did so even if nothing was locked; an empty lock scope is now discarded.

**Test.** `TestSubqueriesOfAReadOnlyTransactionLockCurrentRows`.
