# A late truncation of a MEMORY table reached the cluster

Found by `TestTruncationOfAReplacedMemoryTableIsNotAppliedAfterARollback`, which failed once on a busy host, and by an independent model's test (`rollback_empties_refilled_memory_table.py`).

**Symptom.** After the rollback, the cluster lacked the row of a table that had replaced a MEMORY table.

**Cause.** The leader searched once after a restart for the `TRUNCATE` that MySQL logs at the first use of such a table. The applier logged it later.

**Fix.** Each new transaction of the old source is classified, also at the end of the refill and of the rollback's drain. The `DROP TEMPORARY TABLE` that MySQL 5.7 logs at a disconnect is no write of the source either.

**Test.** `TestLateTruncationOfAMemoryTableIsNoWriteOfTheSource`.

**Cost.** One query in the rollback's freeze.
