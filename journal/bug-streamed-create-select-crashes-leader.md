# A streamed CREATE TABLE ... SELECT crashed the leader

Found by a model's review of the tests.

The [check for hidden encryption](bug-encrypted-table-still-stored-without-consent.md) caused this. It read the classification of each resolved statement, but `decodeAgain` clears that when it decodes the rows of a new table.

The check now runs only if the classification exists. It concerns renames and `ALTER TABLESPACE`, which have no rows.

**Tests.** `TestStatementsWhoseTextIsNotEnough`, `TestStreamScripts` and `TestDDLReplaysFromEveryClientCharacterSet`.
