# Independent check of the SQL expression fixes

Commits 7af4026b, db2a7af3 and d8a0bb49 changed comparisons and parameter types. Someone who did not write them sent generated statements to
MySQL (8.4.2 and 5.7.20), to release 637b8e9, and to a follower of a three-node cluster. A regression is a case in which only 637b8e9 agreed with MySQL.

## What was generated

| Generator | Cases | Dimensions |
|---|---|---|
| Comparisons | 15,000 for each of 3 seeds; seed 1 also on 5.7 | 6 column types; no, plain or unique index; literal, binary parameter, user variable or subquery; 14 predicates; 15 statement forms with views, joins and writes |
| Parameters | 1,708, on both versions | Functions and assignments; each wire type; a quarter are sequences of three types on one statement |
| Written | 128, on both versions | JSON conditions, `TIME` bounds, CHECK, generated columns, partitions, triggers, invalid statements |
| Quotients and casts | 70 | `? / ?` in 18 contexts |
| Program variables | 3,000 | The first generator, in procedures |

The values are hostile on purpose, so the counts say nothing about real traffic.

## Regressions

| Finding | Cases | Outcome |
|---|---|---|
| After a takeover from 5.7, `WHERE doc->'$.flag'` selected `false` and `null` | 3 of 128 | Follows `transload_mysql_version` |
| Likewise, `price = '19.99'` matched a `FLOAT(8,2)`, also in writes | 181 of 2,500 | Follows the version |
| Likewise, text parameters were rounded or truncated | 26 of 1,708, now 0 | Follows the version |
| A time was rounded although a join equates it with a column that MySQL scans | Up to 47 of 2,500, now 0 | All equated columns must allow the lookup |
| A `BIGINT` was compared exactly although another unique key finds the row | Up to 11 of 2,500 | Fixed |
| Malformed bytes in a parameter got error 3988 even if nothing was stored | About 19 of 1,708 | The store reports them again, as 1366 |

The thresholds 8.0.16 and 8.0.17 are recalled from MySQL's release history. Only 5.7.20 and 8.4.2 were measured for them.

## Older differences that were fixed

- `links.id = @text` with an inner join to an indexed `BIGINT`, and `id IN (SELECT @text)`, matched an adjacent value.
- `price = (SELECT '19.99')` missed its row.
- `? / ?` of integers had four decimals, even in `ROUND(? / ?, 6)`. Differences in the fourth generator fell from 32 to 9.
- `CAST(? AS YEAR)` of text, a `TIME` beside the parameter `'10:00 AM'` or `''`, and a `DECIMAL` parameter of `FROM_UNIXTIME`.
- Errors 1066, 1273 and 1426 in the definition of a stored program, and error 1100 under `LOCK TABLES`.
- `migrate check` missed the rejections that depend on a value: `? / ?`, and a `TIME` bound that is no time.

`TestMySQLContradictsItself` has six more pairs, among them both forms of error 1525 and `BETWEEN` with an invalid character.

## The default version

A cluster that took over from 5.7 under 637b8e9 has no stored version, so the upgrade would have changed its results. The migration record has `source_is_mysql57`.

1. First attempt: the leader stores the setting when its term starts. In a rolling upgrade, followers are upgraded first, and their sessions would keep 8.4's rules.
2. Selected: each node derives the default from the record when a session starts. That costs one decoding of the record and stores nothing.

The record does not identify 8.0.17 to 8.0.21, so those clusters still need `SET GLOBAL`. A cutover after the upgrade stores the exact version.
`upgrade_derives_source_version.py` upgrades three nodes before and after the cutover.

## Wrong guesses

- The first run mixed rolled-back writes with queries. Some joins then differed, but agreed when repeated later, probably because the writes had skewed MySQL's statistics. Queries now run first.
- A fractional `TIME` parameter is not rounded in MySQL's scan. Leaving it unrounded raised the regressions to 36 of 2,500, because every index rounds it. That was reverted.
- `NULLIF(?, time_column)` seemed to have gained six zeros. MySQL has them too, unless an earlier execution sent a `TIME`.

## The two changed tests

- `mixed_expressions.txt` had lost its only indexed case. It has the primary key again, with and without `IGNORE INDEX`. The original three-row case is in
  `TestMySQLContradictsItself`: six unrelated rows change MySQL's result.
- `agreesWithTimeIndex` uses an index that Transload's table has too, but it compared only rows. It now also compares column types.

## What remained after the first check

In the last seed, these numbers of 2,500 cases differ in rows or in success: `BIGINT` 25, `FLOAT(8,2)` 49, `DOUBLE(10,2)` 406, `DATETIME` 62, `TIME` 128, utf8mb3 12.
So do 91 of the 1,708 parameter cases. Samples were classified, not every case.

- Most are contradictions of MySQL that docs/reference/sql-compatibility.md lists. For example, MySQL 8.4 does not find 1.14 in a `DOUBLE(10,2)` that stores it.
- Sixteen are regressions. Three are scans that MySQL's statistics select. Seven have an invalid `TIME` parameter. Six have the text `'2.5'` for an integer, or follow a change of a parameter's type.
- A `DECIMAL` parameter beside a `FLOAT(M,D)` in a select list, and the `ON` clause of an outer join whose first table has one row, still differ.
- Program variables showed no regression, and 69 older differences. The sampled ones have a `VARCHAR` variable beside a `BIGINT`, `TIME` or `DATETIME`, or that outer join.
- `migrate check` uses the cluster's version, so it also warns of `? / ?` for a source of 8.0.21.
- Seven attempts did not reproduce the accepted aliases that docs/reference/sql-compatibility.md mentions. Warnings, error numbers, column lengths, name case and `user_variables_by_thread` were not changed.

## Second check

A third person generated neighbours of those cases, and tried the first check's own fixes. Each statement went to MySQL, to 637b8e9, and to single nodes
with and without the change. The first generators were not kept, so the sixteen regressions were rebuilt from their descriptions.

| Generator, against 8.4.2 | Cases | Differed before | Differ now |
|---|---|---|---|
| Quotients, bit operands, sequences of parameter types | 797 | 95 | 45 |
| `FLOAT(M,D)` in outer joins, program variables, `TIME` parameters | 346 | 100 | 21 |
| Program definitions, `LOCK TABLES`, JSON conditions, lookups in joins | 230 | 5 | 4 |
| The same against 5.7.20 | 230 | 24 | 7 |
| Neighbours of the new fixes: triggers, other operators, zero dates, `FLOOR(?)` | 680 | Not run | 18 |
| Writes with an invalid user variable as an integer key | 36 | 6 | 2 |

Fixed:

- Text beside a bit operator takes the type of the other operand. Rounding it beside a `YEAR`, `DOUBLE` or string was a regression.
- So was rounding `'2.5'` up in `LEFT(name, ?)` after an execution with a `DOUBLE`.
- So was error 1100 for a new foreign key whose parent `LOCK TABLES` reaches through a cascade.
- So was the missing error 1292 of `DELETE ... WHERE bigint_key > @v` for `'77x'` and an empty range.
- So was, for 5.7, rounding a program variable in a lookup of times.
- A `DECIMAL` parameter has 30 decimals. That explains both its comparison with a `FLOAT(M,D)` and the text of its quotient.
- The `ON` clause of an outer join converts only equalities to a `FLOAT(M,D)`, and no string literal. If the join becomes an inner join, it converts all.
- A text variable of a program is compared with a `TIME` as text, and may have a suffix beside a date column.
- For 5.7, JSON operands of logical operators are numbers in every clause, and a user variable is compared exactly with a `BIGINT`.

`TestMySQLContradictsItself` has nine more pairs for differences that depend on a plan, on statistics, on earlier executions or on an equivalent spelling.

### What failed

- Error 1235 for every truncated quotient, as in `CEIL(? / ?)`, raised the rejections from 8 to 38 of 797 and lowered the differences to 15. It was dropped:
  MySQL gives the exact result once it has prepared the statement again, and page counts that work in 637b8e9 would have failed.
- Giving `FLOOR(?)` every context of its neighbours converted its parameter to a date in `IFNULL(FLOOR(?), day)`. It now takes only exact numbers.
- Reading a date variable by the rules of a parameter ignored `NO_ZERO_DATE`. With the previous mistake and that of `CASE`, it caused 68 regressions in 645 neighbours.
- Dropping error 1525 for 5.7 left 104 of 288 comparisons different, now with other rows instead of an error. MySQL 5.7 seems to compare such a constant as text. That was reverted.

### Changed function values

4,224 expressions over eleven column types were evaluated by 637b8e9 and by this version. Only `IN`, `CASE`, `BETWEEN` and `IF` differed, each within an entry of `functionChanges`.
A row comparison needs no entry, because a generated column cannot have one (error 3764).

### What remains

- Six cases agreed before this check and now give MySQL's result for another history or spelling. Three send `'x'` to `FLOOR(?)` after a `DOUBLE`.
  Three are a `DELETE` with `BETWEEN` of an invalid date variable, which deletes nothing instead of failing.
- Against 5.7.20, 193 of the 680 neighbours differ, and 25 against 8.0.21. None agreed in 637b8e9. Most sampled ones are error 1525. Transload follows 8.4 there.
- `CREATE TEMPORARY TABLE ... LIKE` accepts a template that is locked only under an alias. MySQL gives error 1100.
