# Readers of the binlog ordered a unique functional index differently

**Found by** an independent model's test. For a standby and a restore, it was a regression of [an earlier fix](bug-upsert-checks-functional-index-later.md).

**Showed.** With `UNIQUE (nullable), UNIQUE ((LOWER(email)))`, an upsert with two conflicts updated the other row after a switchover, a replay or a rollback.

**Cause.** A string function is nullable only in strict mode, and unique indexes without a nullable part come first. DDL on a table with expressions was logged without strict mode.

**Fix.** A statement whose order depends on that mode keeps it, and its replay comment says so. A statement without the comment has the order of `96ea947`, where every expression was nullable.

**Limit.** If the statement also copies a table that already has expressions, strict mode could stop a MySQL replica on an existing row. It is still omitted then. While an old source follows, such a statement gets error 1235, and the index must be added by itself. After `finish`, a MySQL replica gets the other order.

**Test.** `logged_ddl_reorders_unique_indexes.py`, `altered_unique_indexes_have_other_order_on_old_source.py`. **Cost.** None.
