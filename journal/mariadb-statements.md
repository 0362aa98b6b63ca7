# Statements of MariaDB's test suite as a source of differences

The generators cover the forms that their authors thought of. MariaDB's suite is a record of what users have reported, so its
statements were sent to MySQL 8.4 and to one node. The method and the final counts are in
[compatibility](../docs/reference/sql-compatibility.md#statements-of-mariadbs-test-suite). Its expected results were not used, since they are MariaDB's.

The first valid run, of 54,164 statements in the 238 files closest to applications, had 192 differences. Most were no fault here.

| Fault | Correction |
|---|---|
| A prepared statement ran in the database of a later `USE`. A forwarded one was parsed under the current `sql_mode`. | A handle keeps its database. A request carries both settings if they differ from the session's, after its last field, so an older leader still reads it. |
| `WHERE d IS NULL` missed the zero date of a `NOT NULL` column, also in `UPDATE` and `DELETE`. | Name resolution adds `OR d = 0`. |
| `REPLACE` overwrote the last row of an exhausted `AUTO_INCREMENT` column. | Error 1062 |
| `CREATE TABLE ... SELECT` failed for an outer join and for a procedure's variables, and lost the scale of a `DOUBLE`. | Nullability comes from name resolution, and the query sees the program. |
| A string parameter after a number was refused in `text_column = ?`, which drivers with a statement cache can send. | It is compared as a number, as in MySQL. |
| `@"name"` read as NULL. | The name is rewritten with backquotes. |

The first and the fifth came from probes by hand, not from the suite. Smaller corrections have their cases in
`internal/sqlengine/testdata/uncommon_types.txt`.

## Wrong guesses

- The first run showed dozens of differences with trailing spaces. The MySQL build defaults to utf8mb3, which pads; the run was repeated with utf8mb4.
- The rule for zero dates was expected to hold anywhere in `WHERE`. In MySQL 8.4 it holds only for a conjunct, after `NOT` is pushed down,
  and not in `ON`, under `OR` or for a column of a merged view.
- The errors that only one side gave were not meant to be read, but they held the faults of `REPLACE` and `CREATE TABLE ... SELECT`.

To tell faults of MySQL from ours, suspect queries were repeated on MySQL without indexes, or with the condition in the select list.
The rarer ones were classified by reading. `ExtractValue` on malformed XML crashed MySQL, so that file was omitted.

## Functional dependencies

Any column of a view or derived table used to count as its key, so `ONLY_FULL_GROUP_BY` accepted queries with an arbitrary result. Dependencies
are now derived through their definitions. A false rejection breaks an application, so `TestFunctionalDependenciesAgreeWithMySQL` tolerates none.
Of 10,000 of its queries, MySQL rejects 3,828, and Transload accepts 191 of these. In most of those that were read the dependency holds and MySQL misses it.

Ignoring the nullable group keys of a derived table in an outer join, as MySQL seems to, removed a fifth of the remainder but rejected one valid query
in 5,000. It was reverted.
