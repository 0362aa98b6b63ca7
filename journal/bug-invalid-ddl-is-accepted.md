# DDL that MySQL rejects succeeded

Found by an independent model's test (`invalid_statements_are_accepted.py`).

**Symptom and cause.** Checks were missing for renaming a foreign key's column in a table copy, `ALTER DATABASE CHARSET` without a name, and `PREPARE` of an invalid column. The first can stop a replica.

**Fix.** Each gets MySQL's error. A replay still accepts them from an earlier binlog.

**Wrong on the first try.** The rename was refused even if the statement dropped the foreign key. A comparison with MySQL showed that.

**Later fixes.** `DEFAULT()` of a variable gets 1166 (metadata_details.txt in internal/sql/engine/testdata). The cluster does not know the source's empty tablespaces, so a `TABLESPACE` that no table has gets 1235 instead of 3510. A session without `foreign_key_checks` is exempt, so that dumps still load.

**Test.** `TestDDLThatMySQLRejectsFails` in internal/sql/engine.

**Cost.** `PREPARE` plans table DDL once more.
