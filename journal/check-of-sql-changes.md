# Independent check of the SQL fast paths, spilled lookups, new refusals and the audit log

The check covered commits f80254c7, fac4d5a2, a2140b02 and 6b892734. Each statement ran on three real processes: MySQL 8.4, a single node of 89daf07a, and a single node of the new build.
A regression is a statement for which 89daf07a equals MySQL and the new build does not. The comparison used rows, affected rows and error numbers.

## What ran

| Area | Statements | Regressions |
|---|---|---|
| Indexes on generated columns, with truncated, padded and NULL values | 71 | 14, fixed |
| OR and row IN of 18 to 24 alternatives over 21 column types, also prepared and executed with other values | 1,858 | 1 refusal |
| ALL and ANY over every pair of those types | 1,323 | 0 |
| Chains of UNION, EXCEPT and INTERSECT of mixed types | 566 | 0 |
| JSON paths and reductions, with and without a sort or an outer join | 908 | 136 of one cause, fixed |
| Grouped CTEs and views in joins, correlated subqueries, stored programs and writes; regular expressions; deep nesting | 731 | 0 |
| Conditions on the name columns of system tables; 396 of them compared with 89daf07a alone | 418 | 0 |
| 10 random transactions with unique keys, cascades and savepoints at two isolation levels, 5 of them with 35 MB of changes | 5,152 | 0 |
| Retyped variables and placeholders, and dates from `JSON_VALUE` | 116 | 16 refusals |
| Statements with secrets or settings for them, searched for in the audit log and the node's log | 30 | 1 literal, fixed |

No node crashed. After the fixes, the generated columns, JSON, CTE, system table and audit cases ran again without a regression.

## Fixed

- **An index on a generated column hid rows.** A stored value can differ from its expression: a strict write drops excess trailing spaces, and `INSERT IGNORE` truncates a value or replaces NULL.
  MySQL substitutes the column only in some comparisons with constants. The planner also did for `LIKE`, `<=>`, `IS NULL`, `IN (SELECT ...)` and joins.
  It now requires an ordinary comparison with a constant, or `IS NULL` of a nullable column. A `NO PAD` column must hold every value of the expression.
  So `LIKE` and joins on the expression scan again. They could use the index for a column whose type holds every value.
- **A sort evaluated a JSON path that the query never reaches**, such as `IF(path = '', 7, JSON_EXTRACT(body, path))` in a procedure, and failed with error 3143, 3149 or 3154.
  Only valid literal paths are now evaluated before the sort, and `JSON_CONTAINS_PATH` is not.
- **The audit log had a literal** of DDL that was prepared under `NO_BACKSLASH_ESCAPES` and executed without it. That statement fails with error 1064, and is now omitted like other syntax errors.

## Open

The refusals of a2140b02 are documented, but wider than the wrong answers that they prevent. These gave MySQL's result in 89daf07a, and now get error 1235:

- Comparisons, `BETWEEN`, `+ INTERVAL`, `DATE_FORMAT` and `TIMESTAMPDIFF` of a derived table's `JSON_VALUE(... RETURNING DATETIME)`, if a text has milliseconds, as JavaScript's timestamps do.
- `IF(@v = '' OR @v IS NULL, 'none', @v)` in a routine's or prepared statement's write, if `@v` was NULL at first and is 7 now.
- One of the generated prepared statements, whose parameters changed between numbers and texts.

Other refusals replace wrong values: after an unset `@v` became 1.5, MySQL stored `@v * 2` as 4, and 89daf07a as 3.

In one chain of EXCEPT and UNION ALL over `YEAR` and `VARCHAR`, both builds differ from MySQL and from each other: the year 0 is now `'0000'`, and was `'0'`.

## The changed tests in `memory_test.go`

`> ALL` of integers no longer buffers its members, so both cases had to change. The one in `TestEveryBufferIsChargedBeforeItIsComplete` is as strict as before.
The one in `TestSpilledResultsEqualThoseInMemory` was weaker: the first unequal member made every result 0, so it would have passed if nearly all spilled members were lost.
Its replacement has a result that is 1, and one that a single member decides.

## Not checked

Warnings, result metadata and the binary protocol; followers and concurrent transactions; shared table expressions and large LIST partitions; lock spills at their real threshold, and whether
the 35 MB transactions spilled, which was not measured; the refusals for padded foreign keys and `ALTER EVENT`; rotation of the audit log.
