# An upsert with a missing parent updated the duplicate row

**Found by** an independent model's test.

**Showed.** With the primary key `(tenant_id, id)` and a duplicate in a unique `code`, an upsert for a missing tenant changed another tenant's row. MySQL gives error 1452.

**Cause.** All duplicates were found before any parent was checked. InnoDB checks a foreign key just before it inserts into that key's index.

**Fix.** After a duplicate, an insert checks the foreign keys of that index and of the earlier ones. A plain `INSERT` therefore also gets MySQL's error number.
112 combinations of keys, statements and rows agree with MySQL. A foreign key to the same table is not checked early.

**Test.** `missing_parent_of_duplicate.txt`. **Cost.** Such a duplicate reads and locks its parent, as in InnoDB.
