# Generated dates differed after streamed DDL

Found by an independent model's test.

A virtual DATE() of a zero date was NULL, because casts applied sql_mode to DATE and DATETIME columns, which MySQL does not do; `castToDateTime` corrects that, except in the keys of functional indexes, which are stored. For the stored column: [DDL on temporary tables](bug-temporary-table-ddl-hits-base-table.md) has the cause and the fix.

**Test.** `TestStatementsWhoseTextIsNotEnough`.
