# A statement that the stream skipped crashed the leader

Found by a model's review of the tests.

The [check for hidden encryption](bug-encrypted-table-still-stored-without-consent.md) caused this. It read the classification of each statement, but a statement that `convertStatement` refuses has none. One example is `CREATE TABLE ... SELECT` with an sjis default.

The check now runs only for classified statements. The tables of a refused one are invalid already, and their copy checks the encryption.

**Test.** `TestStatementsWhoseTextIsNotEnough`.
