# Keyless rows were numbered in commit order

Found by an independent model's test.

InnoDB numbers them in the order of insertion, so ids were swapped. [DDL on temporary tables](bug-temporary-table-ddl-hits-base-table.md) has the cause and the fix.

**Test.** `TestStatementsWhoseTextIsNotEnough`.
