# A READ ONLY transaction without locks fails at a leader change

Found by an independent model's test.

After `DO f()`, such a transaction on the leader gets error 1213, even if the function reads no table. It survived on afe241f.

**Cause, inferred.** Since `DO` and `SET` lock current rows in `READ ONLY` transactions, they bind the transaction to the leader's epoch before any lock.

**Open.** No fix was tried. The earlier fix stays, because it removed a wrong answer and this error can be retried.

**Test.** `test/repro/open/progress/read_only_transaction_without_locks_fails_at_transfer.py`.
