# A READ ONLY transaction without row locks failed at a leader change

Found by an independent model's test.

After `DO f()`, such a transaction on the leader got error 1213, even if the function read no table. It survived on afe241f.

**Cause.** Since `DO` and `SET` [lock current rows](bug-read-only-subquery-reads-snapshot.md), they hold the function's metadata lock in the leader's lock table, which ends with its term.

**Fix.** A READ ONLY transaction also takes the metadata lock of a plain read on that function or view. If it has locked no table when the statement ends, it keeps only that one.

**Cost.** DDL can pass that lock like any plain read's; a repeated call after the snapshot then gets 1412.

**Test.** `TestReadOnlyTransactionWithoutRowLocksSurvivesALeaderChange`.
