# Statements whose cost grew faster than their input

## The problem

Inputs reduced from public reports either failed where MySQL works, or cost 100 times its time. Most did per row, per reference or per level what is needed once.

The figures are the server's CPU time in ms for one execution, from `/proc`, on one node with 1 GiB and on MySQL 8.4. The host was overloaded, so they are good to a factor of about 1.5.
MySQL and the new build ran alternately, three times, and the table has their medians. `89daf07a` ran once, separately. Each row exercises one change, except that the JSON rows share the partial decoding.

| Statement | 89daf07a | Now | MySQL |
|---|---|---|---|
| `(id, text) IN` 12,500 primary keys | 34,400 | 241 | 133 |
| `> ALL`, 20,000 by 5,000 rows | 5,700 | 23 | 8 |
| 200 groups of 50,000 rows: in a correlated subquery; in a recursion; with 128 references | 7,400; 7,600; 4,600 | 44; 31; 60 | 36; 29; 58 |
| `UNION` of 60 operands with 1,000 rows each | 3,000 | 163 | 96 |
| 30,000 rows into 5,000 `LIST` values | 10,900 | 513 | 623 |
| One row into 25,000 `LIST` values | Error 1436 | 4.3 | 1.0 |
| A function that loops over a JSON array of 12,000 numbers | 11,700 | 141 | 31 |
| A sort of 3,000 rows that share a document of 300 KB | 10,300 | 16 | 41 |
| `body->>'$.code' = 'c77'` with an indexed generated column, 100,000 rows | 295 | 0.2 | 0.3 |
| `information_schema` with 1,000 tables: a correlated subquery; a latin1 connection; a join; `IN` | 3,900; 51; 5.6; 12 | 5.4; 0.24; 0.15; 2.5 | 12; 0.9; 1.3; 3.1 |
| `SHOW TABLE STATUS LIKE` | 18 | 1.5 | 4.0 |
| 50,000 documents: `->>`; `JSON_CONTAINS`; `MEMBER OF`; `JSON_KEYS` and `JSON_TYPE` | 693; 690; 797; 722 | 183; 173; 226; 351 | 46; 107; 76; 125 |
| The same: `JSON_SEARCH`; `JSON_TABLE` | 2,500; 1,500 | 982; 909 | 479; 289 |
| One path in a document of 300 KB | 2.2 | 0.7 | 0.2 |

## Decisions

**One hashed `OR` serves row lists, `LIST` partitions and composite keys that a framework writes out.** A new node for row lists would have needed its own rules in the planner, in parameter typing and in the comparison of mixed types.
The hash table only selects candidates, which the unchanged comparisons then evaluate. It is built at the sixteenth evaluation, so a single-row write searches linearly.
The first design kept it with the execution's caches. A table's rules begin an execution for each row, so it lives with the statement's derived constants.
Compiling 25,000 values cost each new connection 100 ms, so sessions share the long expressions of a table.

**An aggregated table is stored once unless a reference's conditions make it four times cheaper.** MySQL always stores a common table expression with several references.
Copying that would have made two lookups by key group the whole table. Storing alone left a recursion over 50,000 groups at 3,600 ms, against MySQL's 104, because the join hashed the one working row and scanned the groups.
Charging a reused hash table only for its probes gave 151 ms.

**`information_schema` evaluates the query's own conditions on each table's name.** Extracting names from `IN` and `LIKE` would have repeated the rules of collations. The cost is linear in the tables of a database, at about 2 µs each.
A join becomes lookups only if it fixes both names, because otherwise each lookup would visit every table.

**The limit on parentheses is 4,096 for every statement.** A higher limit for stored text alone would still have refused a dump of the same view. The limit on a tree's height already bounds the stack.

**The regular expression library has no setter for its work limit,** so the field is set by reflection, and a test fails if it changes. Keys of functional indexes keep the old limit: a key that exceeded it is stored as unknown,
and an entry is deleted by computing it again.

The comparison of `UNION` chains with MySQL found an older wrong answer. MySQL converts every operand of nested set operations directly to the type of the whole result, so `SELECT 1.00 EXCEPT SELECT 1 UNION SELECT 'a'` has two rows.
That was done only for a chain of `UNION`. An operand with its own `ORDER BY` or `LIMIT` is still converted in two steps.

## What remains

- JSON scans take 2 to 4 times MySQL's CPU time. Reading the column without any function takes 120 of the 183 ms above, and all of the 0.7 ms for the large document. That is the storage read and a copy of the value.
  Skipping the count of a document's values for memory accounting was expected to matter, and gained nothing measurable.
- The loop in a function is limited by the interpreter, at about 6 µs for each statement.
- An index on a generated column does not serve a JSON value that is compared with a number, nor text in another collation. Multi-valued indexes still have no entries.
- An `OR` that a client writes with over 20,000 terms gets error 1436.
