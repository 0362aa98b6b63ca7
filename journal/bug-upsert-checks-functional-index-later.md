# An upsert with two conflicts updated the other row

**Found by** an independent model's test.

**Showed.** An upsert conflicted with one row in a nullable unique index, and with another in a functional one that cannot be NULL, such as `LENGTH(email)`. MySQL updated the second, and the cluster the first.

**Cause.** `getIndexRank` took every expression for nullable. An unrelated `ALTER TABLE` also reordered the indexes of a loaded table that way.

**Fix.** A new index gets the nullability that MySQL derives, by the rules that `CREATE TABLE ... SELECT` already had. Those gained 19 functions. String functions are nullable only in strict mode.
MySQL never derives it again, so a retained index keeps its position relative to the nullable ones. 144 expressions were compared with MySQL 8.4 in both modes.

**Limits.** The catalog does not store the result. If a table gets its first nullable unique index later, the expression is derived again, in strict mode and from the current columns. Unlisted functions count as nullable.
A `NOT NULL` index from an in-place `ADD UNIQUE` is checked last in MySQL until the table is rebuilt, and then first, as here. `TestMySQLContradictsItself` shows both.

**Test.** `order_of_functional_unique_indexes.txt` and `upsert_checks_functional_index_later.py`. **Cost.** None.
