# A write through a view needed SELECT on its table

**Found by** an independent model's test. An account with only `INSERT`, `UPDATE` and `DELETE` got error 1356 through its own view or an INVOKER view.

**Cause.** The select list of a written view counted as read. For a queried view, only the columns in use did.

**Fix.** A written view records its reads in the same way. Its `WHERE`, and each column that the statement reads, still need `SELECT`, as in MySQL.

**Test.** `testViewWriteWithoutSelect`, which also runs on MySQL. **Cost.** None.
