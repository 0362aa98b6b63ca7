# A view changed or failed when its table got a column

**Found by** an independent model's test (`view_of_one_table_and_cte_changes_with_new_column.py`, `view_of_table_statement_shows_new_columns.py`, `view_with_renamed_sort_or_group_column_fails_with_new_column.py`, `view_with_using_fails_with_new_column.py`).

**Cause.** A view is stored as text, and four kinds of name in it stayed unresolved.

**Fix.** Names are qualified beside a table of any kind, and in sort and group keys that match an item by its column. `TABLE t` is expanded like `*`. `USING` on a joined operand becomes `ON`. Views of earlier releases get the same treatment before DDL on their tables.

**Remaining.** A wildcard or `NATURAL JOIN` on an operand that does not bind alone, as with outer references, still stays.

**Tests.** The scripts, and `views_and_new_columns.txt`. **Cost.** None.
