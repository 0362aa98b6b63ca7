# A locking statement in a READ ONLY transaction took no metadata lock

**Found by** an independent model's test. After `SELECT ... FROM a, b FOR SHARE OF b`, or a read of `a` that called `GET_LOCK`, DDL on `a` did not wait. In READ COMMITTED the next read had a swapped table's rows.

**Cause.** `lockForRead` left the tables of such a statement to `lockDefinitions`, which does nothing under `READ ONLY`.

**Fix.** Every read of a `READ ONLY` transaction keeps its metadata lock.

**Test.** `locking_read_in_read_only_transaction_takes_no_metadata_lock.py`. **Cost.** DDL waits as in MySQL.
