# A write that can match no row kept no metadata lock

**Found by** an independent model's test, as a lead.

**Symptom.** After `BEGIN; UPDATE t SET n = 2 WHERE 0`, `ALTER TABLE t` did not wait. Likewise after `LIMIT 0`, `id = NULL` and an empty `INSERT ... SELECT`.

**Cause.** A statement on one table leaves the lock to its first read or write, and these plans have neither.

**Fix.** In a transaction, such a statement opens its table at its end.

**Test.** `write_without_rows_keeps_no_metadata_lock.py`.

**Cost.** Such a statement now also waits for table locks and is refused by `read_only`, as in MySQL. Under autocommit it still is not.
