# Definitions of earlier releases, and the names of view columns

## A view of release 637b8e9 read an added column

That release stored a view without qualifiers, so a column added later could capture one of its names.

| Option | Decision |
|---|---|
| Qualify all views at the upgrade | Rejected: DDL can commit before that task, and the task needs a record of its own. |
| Reject the DDL | Rejected: MySQL accepts it, and detecting the capture costs as much as preventing it. |
| Qualify the dependent views in the DDL's own transaction | Chosen. The names resolve in the catalog from before the statement. |

Any DDL on an existing table or view does this, so a swap by `RENAME TABLE` and a view that is dropped and created again are covered too.
The stream of a MySQL source still copies such a view again. The cost is one scan of the views' tokens for each DDL statement, and binding those that name its target. It was not measured.

Test: `earlier_view_reads_added_column.py`.

## Definitions that 637b8e9 cut over from MySQL 5.7

They lack the [collation mark](mysql-5.7-expression-collation.md). The first upgraded leader adds it in one unlogged transaction, and a record keeps that from happening twice.
A cutover by this release writes the same record. Indexes on marked columns go through the usual check of computed keys.
Only columns that compare text are marked, because that check delays writes to a table with a unique index on an expression.

The hard part is to tell the source's definitions from those that clients created later. The first idea was to compare creation times, but no record has the time of the cutover.
While the reverse stream exists, clients cannot define expressions. Afterward, a table is the source's if it has a check record.
An object is a client's if its `collation_connection` is new in MySQL 8. A client's object with an older collation cannot be told apart, and is marked too. The leader logs each name.

Values that 637b8e9 wrote to a `STORED` column, or through a trigger, stay as they are. A promotion without a cutover attempt did not record the source's version, so nothing is marked after one.

Test: `earlier_mysql57_definition_has_other_collation.py`, with a view, a function, a trigger, virtual columns and a client's own definitions.

## Column names

28 queries were compared with MySQL 8.4, each as a query, a view and `CREATE TABLE ... SELECT`. Only the last cause was specific to views.

| Cause | Fix |
|---|---|
| The gap around a version comment became one space. | Only the delimiters are removed, and `*/` becomes a space if it has none beside it. |
| MySQL's names are utf8mb3. | Each other character becomes `?`, in cached plans too. A stored expansion of `*` with the earlier name resolves by its index. |
| A query takes the spelling of a merged table's column, but `CREATE VIEW` merges nothing. | A view keeps its own spelling. That also ended the false difference for `information_schema` in lower case. |

A string alias with such a character gets error 3854 in a client's statement, as in MySQL 8. An identifier, and a stored definition, get `?` instead.

Test: view_names.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

## Views that `verify` could not compare

Six views with `NATURAL JOIN` in a union or CTE were inconclusive. The join was not the cause.
In four, MySQL had named an item of a union `Name_exp_1`, and the comparison dropped only the cluster's alias.
In two, MySQL's trace had the outer block with a subquery from before its joins were simplified. The comparison now also tries each subquery's final text.

Test: `TestStreamedViewsWithNestedCommaJoinsVerifyAsEqual`.

**A further sibling.** A view that selects a derived table's expression with a name of over 64 characters was stored without qualifiers, because they change
that name. It returned other rows after `ADD COLUMN`. Commit e9753373 let the name change. That left 4 of 22 views wrong, which spell the name out or join on it.
Such an expression and its references now get the name `Name_exp_N` first. `view_names.txt` has the cases.

**Comparisons without a column's collation.** In a generated column of MySQL 5.7, `CONCAT(id, ' ') = '1'` was 1 on the source and 0 on the cluster.
Marking every plain literal would make common columns such as `status = 'open'` differ in unfinished migrations, and 5.7's own collation there depends on the
session that opened the table. So the preflight and the cutover bind each expression, and refuse only a comparison whose first operands have the default collation.
