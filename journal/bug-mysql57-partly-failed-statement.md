# A partly failed DROP on MySQL 5.7 forced a new load

Found by a review of the code.

That version logs such a statement with its error number, at which the reader stopped. The stream now copies the named tables again, and leaves accounts to the cutover.

**Test.** `TestMySQL57StatementsThatFailPartly`.
