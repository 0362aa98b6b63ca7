# Streamed DDL got another definition

Found by a tester, on real processes.

The text that MySQL generates for CREATE TABLE ... SELECT has backslash escapes in every mode, so the reader now clears NO_BACKSLASH_ESCAPES. The rename is [a defect of MySQL](bug-renamed-parent-cascades-only-on-cluster.md). For the default engine: [DDL on temporary tables](bug-temporary-table-ddl-hits-base-table.md) has the cause and the fix.

**Test.** `TestStatementsWhoseTextIsNotEnough`.
