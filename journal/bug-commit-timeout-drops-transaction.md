# A timeout at COMMIT dropped the transaction

Found by an independent model's test.

COMMIT waited for `FLUSH TABLES WITH READ LOCK` with the row lock timeout, got 1205 and rolled back; the repeated COMMIT got OK. The global lock and
table locks now use `lock_wait_timeout`, as in MySQL, and a commit that exceeds it gets 1213, which says that the transaction is undone.
The cost is that writers wait longer by default.

**Test.** `test/repro/regression/commit_timeout_drops_transaction.py`, which fails on 443ddc7.
