# Database DDL was logged under the default database

Found by an independent model's test (`binlog_database_ddl_has_wrong_default_database.py`).

**Symptom.** A filtered replica dropped a database that its filter excludes.

**Cause.** The event had the session's database.

**Fix.** It has the target, with the flag that suppresses USE. ALTER DATABASE without a name is logged with it.

**Test.** `test/repro/regression/binlog_database_ddl_has_wrong_default_database.py`.

**Cost.** [Entry version 8](entry-version-8.md).
