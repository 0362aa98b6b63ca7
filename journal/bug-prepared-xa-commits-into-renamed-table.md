# A prepared XA transaction committed into another table

Script: `prepared_xa_commits_into_renamed_table`.

- **Found by** an independent model's test, on MySQL 5.7.
- **Symptom.** After two tables were swapped, one lacked the transaction's row and the other had it.
- **Cause.** The stream resolves the names of `XA PREPARE` at `XA COMMIT`. MySQL 5.7 releases the metadata locks when the client disconnects.
- **Fix.** DDL that names a table of a prepared transaction records all its names. The commit has those tables copied again.
- **Siblings.** Chains of renames, any `ALTER TABLE`, and a large transaction, whose tables are not known before its commit.
- **Test.** The script.
- **Cost.** One recopy, and the record `migration/xa_ddl/XID`.
