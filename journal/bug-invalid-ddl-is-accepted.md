# DDL that MySQL rejects succeeded

Found by an independent model's test (`invalid_statements_are_accepted.py`).

**Symptom and cause.** Checks were missing for renaming a foreign key's column in a table copy, `ALTER DATABASE CHARSET` without a name, and `PREPARE` of an invalid column. The first can stop a replica.

**Fix.** Each gets MySQL's error. A replay still accepts them from an earlier binlog.

**Wrong on the first try.** The rename was refused even if the statement dropped the foreign key. A comparison with MySQL showed that.

**Still open.** An unknown `TABLESPACE`: the cluster cannot tell it from one that the source had, which must keep working. No fix was tried for `DEFAULT()` of a parameter.

**Test.** `TestDDLThatMySQLRejectsFails` in internal/sql/engine.

**Cost.** `PREPARE` plans table DDL once more.
