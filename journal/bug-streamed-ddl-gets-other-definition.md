# Streamed DDL got another definition

Found by a tester, on real processes.

The text that MySQL generates for CREATE TABLE ... SELECT has backslash escapes in every mode, so the reader now clears NO_BACKSLASH_ESCAPES. For the default engine and the rename: [DDL on temporary tables](bug-temporary-table-ddl-hits-base-table.md) has the cause and the fix.

**Test.** `TestStatementsWhoseTextIsNotEnough`.
