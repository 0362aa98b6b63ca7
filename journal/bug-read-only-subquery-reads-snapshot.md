# A subquery of SET, DO or CALL read the snapshot of a READ ONLY transaction

A tester's lead, confirmed against MySQL 8.4.

InnoDB reads such a subquery's current rows under shared locks, also in a READ ONLY transaction. Here `CALL p((SELECT n FROM t))` passed the snapshot's value, because those locks were taken only in read-write transactions.

**Fix.** They are now taken on the leader, and a follower forwards a `DO`, `SET` or `CALL` if its text, views or routines have such a subquery (`sql/engine/subquery_placement.go`). If the transaction has a snapshot, they must have no plain read. `local` reads still take none.

**Programs that need both.** On a follower, a statement that also had a plain read, dynamic SQL or a commit still read the snapshot. Its plain reads need the follower, and its locks the leader.

| Option | Result |
|---|---|
| Forward the whole `CALL` if an argument has a subquery | Tried and undone: reporting procedures got error 1235. |
| Read current rows without locks | Not built. Two such subqueries could disagree, which neither MySQL nor the snapshot does. |
| Forward each subquery as SQL | Not built. It needs the program's variables, definer and settings on the leader, and a function in it can read the snapshot again. |
| Lock whole ranges on the leader, and read a new view on the follower | Not built. `MAX(id)` would lock the table. |
| Send each locking lookup and scan to the leader | Chosen: `txn/remote_read.go`. The engine needs no analysis, so dynamic SQL and commits work too. |

A lookup costs a round trip and a leadership check, so a statement without plain reads is still forwarded whole. A scan reads ahead by an eighth of the rows that it has returned, and locks those too. In READ COMMITTED it keeps the locks of rejected rows. The leader holds these locks in another session than those of forwarded statements: if a writer queues between the two on one row, that is a deadlock, where MySQL has none. A planned leader change does not wait for such a transaction. A leader of release 637b8e9 lacks the service, and the program gets 1235.

**Cost.** These subqueries now block writers, as in MySQL. A leader change rolls such a transaction back with 1213. A tester showed that it did so even if nothing was locked; an empty lock scope is now discarded.

**Tests.** `TestSubqueriesOfAReadOnlyTransactionLockCurrentRows`, `TestProgramInAReadOnlyTransactionCombinesLocksAndItsSnapshot`.
