# Staying out of the source's digest table

**Problem.** `events_statements_summary_by_digest` has 10,000 rows by default, and a query that names another table or account takes another one. One `migrate check` of 20,000 tables filled it.
The application's new statements then went to the overflow row, so the cutover's check for refused statements passed, and the user's monitoring was blind until a restart.

| Option | Result |
|---|---|
| `UPDATE performance_schema.threads SET INSTRUMENTED = 'NO'` | It needs a privilege that the documented grants and managed sources lack. Not built. |
| Prefix each query with over 1 KiB of equal tokens, where the digest ends | `SHOW CREATE` has no room for a prefix, and the process list would show only that. Not built. |
| The binary protocol's prepared statements | The load would need a second row decoder. Not built. |
| **`SET @q`, `PREPARE` and `EXECUTE`, sent together** | 5.7.20, 8.0.21 and 8.4.2 record only those three digests, and return text rows. |

The first 64 distinct queries of a process go directly, so a small schema pays nothing. A source that cannot prepare a query, as at `max_prepared_stmt_count`, gets it directly.
`MAX_EXECUTION_TIME` does not cover the wait of `PREPARE` for a metadata lock, which `TestInProcess/DigestThatTimesOutShrinks` showed. Such a query is prepared with a lock timeout of 1 s, and sent directly after that.
Account names are now strings instead of identifiers, which gives all accounts one digest.

For a load and comparison of 1,500 empty tables from 8.4, alternated three times on a busy host, the table got 135 rows instead of 4,566. The source used 6.9 to 7.7 CPU-seconds instead of 5.6 to 6.6.

`LOCK TABLES` cannot be prepared, so each MyISAM table still takes a row. So do the fence's `ALTER SCHEMA`, `ALTER EVENT` and `CREATE TRIGGER`, which follow the check.

**A table that is full anyway** refuses the cutover. Refusing only if the overflow row has grown would not be narrower: in a full table, the migration's own statements make it grow.
