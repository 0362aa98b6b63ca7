# After an upgrade of the source, its older DDL was read as MySQL 8's

Found by an independent model's test. A table that MySQL 5.7 had created got another collation, and a CHECK that 5.7 ignores.

**Cause.** The stream took the dialect from the connection.

**Fix.** Each transaction has the version of its binlog file.

**Test.** `test/repro/regression/upgraded_source_replays_ddl_in_new_dialect.py`. **Cost.** None.
