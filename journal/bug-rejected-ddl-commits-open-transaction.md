# DDL that MySQL rejects while parsing committed the open transaction

**Found by** an independent model's reading and test. Of about 220 invalid statements, about 100 committed where a `ROLLBACK` in MySQL still undoes the transaction.

**Cause.** Only seven error numbers of column types were checked before the implicit commit. Bodies of programs and queries of views were checked after it.

**Fix.** `validateSyntax` precedes the commit. It checks the body or query, and `ddl.FindParserError` finds the errors in names, types, defaults and options, also behind an error that MySQL finds later.

**Remaining.** 23 of those statements still differ, such as a wrong argument count in a generated column and an index name of over 64 characters (`rejected_ddl_commits_unlike_mysql.py`). Six of them, such as a malformed `ENGINE_ATTRIBUTE`, are accepted.

**Test.** rejected_ddl_and_implicit_commit.txt. **Cost.** DDL in a transaction parses its query once more.
