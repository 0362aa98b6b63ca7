# CREATE TABLE ... SELECT stored values in other columns

Script: `create_table_select_beside_alter_swaps_columns`, from an independent model's test.

**Cause.** The new table got its columns from the catalog at the statement's arrival. The inner `INSERT` was planned again after an `ALTER TABLE`, and assigns by position.

**Fix.** Each plan of the inner statement checks that the tables, views and functions of the query are those that defined the columns. Otherwise the whole statement starts again.

**Siblings.** Temporary tables take the same path (a scenario in test/isolation). **Cost.** None.
