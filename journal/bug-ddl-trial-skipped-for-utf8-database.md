# No table of a utf8 database was tried on MySQL before 8.0.30

**Found by** an independent model's test on MySQL 8.0.28.

**Showed.** The cluster accepted a `CREATE TABLE` that stopped the old source.

**Cause.** The trial needs the database's collation, and compared its name as text. Those versions say `utf8_general_ci` for `utf8mb3_general_ci`.

**Fix.** It compares the parsed collations.

**Test.** `ddl_trial_skipped_for_utf8_database.py`. **Cost.** None.
