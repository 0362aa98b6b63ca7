# A joined DELETE on MySQL 9.6 blocked the child table

Found by an independent model's test.

**Cause.** That version logs both the cascade and the statement's own delete of a child row. The stream accepted the second only after a cascade that it had run itself.

**Fix.** A logged change of a child counts as such a cascade for the rest of its transaction.

**Test.** `TestJoinedDeleteOfCascadedChildren`. It fails without the fix only if `MYSQL_PREFIX` has 9.6, which CI does not install.
