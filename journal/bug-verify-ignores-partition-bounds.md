# The comparison of definitions omits parts, or reports MySQL's rewriting

This also covers `verify_ignores_collation_of_routine` and `generated_column_of_latin1_table_blocks_rollback`.

**Found by** independent models' tests.

| Symptom | Cause | Fix |
|---|---|---|
| Other partition bounds counted as equal | They were left out, because MySQL prints them evaluated | The cluster stores them evaluated too. Integers, dates and plain ASCII text are compared in a canonical form |
| A routine with another `collation_connection` counted as equal | It was not compared | It and the database's collation make the object inconclusive, so it gets the source's definition before the cutover |
| A generated column of a latin1 table blocked a rollback | MySQL stores `CONVERT(... USING utf8mb4)` around functions that have the table's character set | Conversions to Unicode or to the table's character set are removed from both sides |

**Other bounds** are compared by their sort keys, on 8.4, 8.0 and 5.7 in `verify_ignores_non_ascii_partition_bounds.py`. The first attempt reported equal bounds as different for `0xF1` in a utf16 column, and for `_latin1'ñ'` in a binary one.

**Limits.** Those two kinds are still not compared, nor is a `TIME` that is abbreviated or too precise. An unlogged change that only adds such a `CONVERT` shows only in stored values.

**Cost.** None. **Tests.** The three scripts.
