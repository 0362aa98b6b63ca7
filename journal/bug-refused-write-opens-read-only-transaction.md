# A refused write opened a READ ONLY transaction

**Found by** a model's reading, and confirmed against MySQL 8.4. With `autocommit = 0`, a write that got error 1792 left a transaction open. `SET TRANSACTION READ WRITE` then got error 1568, or had no effect on the next write.

**Cause.** The transaction begins when the statement needs the catalog, which is before the refusal. MySQL refuses the statement before it opens a table.

**Fix.** A transaction that the refused statement has begun is discarded.

**Test.** The transcript `refused_write_under_read_only`. **Cost.** None.
