# DDL that MySQL rejects while parsing committed the open transaction

**Found by** an independent model's reading and test. Of about 220 invalid statements, about 100 committed where a `ROLLBACK` in MySQL still undoes the transaction.

**Cause.** Only seven error numbers of column types were checked before the implicit commit. Bodies of programs and queries of views were checked after it.

**Fix.** `validateSyntax` precedes the commit. It checks the body or query, and `ddl.FindParserError` finds the errors in names, types, defaults and options, also behind an error that MySQL finds later.

**Second part.** Of 165 further invalid statements, 60 differed. The check now also binds the expressions of the plan, and finds an order in a FULLTEXT key, an invisible primary key and a malformed `ENGINE_ATTRIBUTE`.
The length of the name of an index, constraint or database is checked after the commit, as in MySQL (`rejected_expressions_and_names_commit.txt`).

**Remaining.** 23 of these differ (`rejected_ddl_commits_unlike_mysql.py`). Seven have two errors, of which the plan finds the later one first. Nine, such as an unknown SRID, are accepted.

**Test.** rejected_ddl_and_implicit_commit.txt. **Cost.** DDL in a transaction parses its query once more.
