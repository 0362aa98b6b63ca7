# CREATE TABLE ... SELECT made every computed column nullable

**Found by** an independent model's test (`create_table_select_makes_computed_columns_nullable.py`).

**Cause.** The binder derived no nullability for expressions.

**Fix.** `Column.IsDeclaredNotNull` follows MySQL for constants, counts, ranks, arithmetic, comparisons, branches and unions. Such a column has its type's zero as the default. Plans do not use the flag, so a wrong entry in its lists cannot change a query's rows.

**Remaining.** A function outside those lists gives a nullable column. A constant from the nullable side of an outer join has no default, where MySQL gives it 0.

**Tests.** The script, and `computed_columns_of_new_tables.txt`. **Cost.** None.
