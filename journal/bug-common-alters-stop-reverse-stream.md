# Common forms of ALTER TABLE stopped the old source

Found by an independent model's test (`common_alters_stop_reverse_stream.py`).

**Cause.** The planner lacked five of MySQL's checks.

**Fix.** `SET DEFAULT` with a literal on a large object or an invalid value on an `AUTO_INCREMENT` column, `MODIFY` of a column that the statement adds, and a copy that redefines a foreign key's column get MySQL's errors. Removing `AUTO_INCREMENT` counts as a copy. Dropping a referenced unique key is refused only until `finish`, because MySQL before 8.4 allows it.

**Siblings.** 1,408 statements of one or two of 52 clauses ran on both servers. They found the widened `VARCHAR` and the `NOT NULL` column of a foreign key. What still differs is MySQL's rejection of `ALGORITHM` and `LOCK` clauses, which the binlog omits, and a fault of MySQL in a statement that is refused until `finish`.

The earlier check also rejected an expression such as `(JSON_ARRAY())`, which MySQL accepts (`json_column_default_is_refused.py`).

**Wrong on the first try.** Any longer `VARCHAR` was rejected in a copy, but MySQL accepts one whose length prefix keeps its size (`widened_foreign_key_column_is_refused.py`).

The first fix also omitted error 1826 for a statement that drops a foreign key and adds one of the same name. MySQL 8.4 rejects that with either algorithm, and with `foreign_key_checks` off.

`TEXT` to `BLOB` and `VARCHAR` to `VARBINARY` counted as copies, so a foreign key's column made `NOT NULL` in the same statement got 1832. They now count as in-place changes if the column has no index, keeps its length prefix and does not shrink. `CHAR` to `BINARY` is still mispredicted (test/repro/open/progress/char_to_binary_is_refused.py); no fix was tried.

**Tests.** constraints.sql in internal/sql/ddl/testdata, and `TestReverseStreamRefusesWhatTheSourceMayReject` in internal/sql/schemachange.

**Cost.** Statements that only Transload accepted now fail.
