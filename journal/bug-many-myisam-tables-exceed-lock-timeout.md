# The load of many MyISAM tables never started

**Found by** an independent model's test, as a lead.

**Showed.** With 100 tables on busy cores, or 400 with a stored column on idle ones, each attempt exceeded the 900 ms of its read lock.

**Cause.** Under that lock, each table needed two `CREATE TEMPORARY TABLE`, a `DROP`, perhaps an `ALTER`, and two copies.

**Fix.** Each staging table is created under a lock on its original alone, and the second copy follows the unlock. The lock on all tables covers a comparison of the definition and one `INSERT ... SELECT` for each.
For those 400 tables it lasted 0.24 to 0.36 s on 8.4 and 5.7. The limit remains, so a much larger number can still exceed it.

**Test.** `many_myisam_tables_exceed_lock_timeout.py`. **Cost.** One more short lock on each table.
