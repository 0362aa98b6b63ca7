# A database named `SYS` is left out of a migration

**Found by** a tester.

**Symptom.** With case-sensitive names, every command succeeded, and the cluster lacked the database.

**Cause.** `IsSystemDatabase` ignored case for all four system databases. MySQL does so only for the two computed ones.

**Fix.** `sys` and `mysql` must match exactly. `SYS` is migrated. The cluster cannot create `MySQL`, so the preflight now reports it.

**Cost.** None. **Test.** `database_named_like_system_schema_is_not_migrated.py`.
