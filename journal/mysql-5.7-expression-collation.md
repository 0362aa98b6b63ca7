# utf8mb4 in an expression of MySQL 5.7

## Problem

A view with `CONVERT(name USING utf8mb4)` compared under `utf8mb4_general_ci` on the source, and under `utf8mb4_0900_ai_ci` on the cluster. Those differ in trailing spaces.
The preflight only warned, and `verify` passed.

## Options

| Option | Decision |
|---|---|
| Append `COLLATE utf8mb4_general_ci` | Rejected: an explicit collation overrides a column's, so `binary_column = _utf8mb4'A'` would become case-insensitive. |
| Store a default collation with each definition | Rejected: each place that parses a view, program or generated column would have to pass it, and a dump would lose it. |
| Mark the name in the text, as `utf8mb4/*general_ci*/` | Chosen. The parser reads the mark, and MySQL and earlier releases skip it. Select items keep their names through an alias. |

## Siblings

The test compares `CONVERT`, `CAST` with and without a character set, `CHAR(... USING ...)` and introducers with MySQL 5.7.20. Each is in a view, a function, a trigger and a stored column, both loaded and streamed.
One case still differed: MySQL 5.7.20 stores `CHAR(... USING ...)` of a view or column without its `USING`, so the result is binary. The stream now copies such an object from the source.

A view or program that release 637b8e9 has copied lacks the mark, and `verify` or the cutover replaces or reports it. A generated column from that release needs `migrate recopy`.

## Test

`TestMySQL57DefinitionsKeepTheDefaultCollationOfUTF8MB4`.
