# Account statements lost the context of their text

- **Found by:** An independent model's test.
- **Symptom:** A replica applied a prepared `GRANT` to another database. A password that a latin1 client set did not log in. `PREPARE` of `GRANT` got error 1064.
- **Cause:** The binlog got the database of the execution. The password was converted to UTF-8 before hashing. The engine's parser did not know `GRANT` and `REVOKE`.
- **Fix:** The statement is logged with the database and `sql_mode` of its parsing. Passwords keep the client's bytes. `PREPARE` gets error 1235, like `CREATE USER`; it stays unsupported.
- **Siblings:** `SET PASSWORD` and the `REPLACE` clause keep their bytes too.
- **Tests:** `prepared_grant_reaches_replica_with_other_database.py`, `latin1_password_cannot_log_in.py`, `prepare_of_account_statement_gets_syntax_error.py`.
- **Cost:** A non-ASCII password that such a client set earlier keeps its UTF-8 hash.
