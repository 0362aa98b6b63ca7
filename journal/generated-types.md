# Generated queries over mixed types

## Problem

The generators of joins, subqueries and groupings had only integer columns, and the generator of expressions had one table.
Nothing tested what a query's structure does to a value's type, and single probes had found wrong rows there.

## The generator

`TestGeneratedTypesAgreeWithMySQL` has four tables of 14 typed columns. Three have ordinary and functional indexes, and one has other widths, scales and
collations. Operands come from one family (numbers, text, dates, times, JSON) nine times in ten, since applications rarely compare across families.
Statements are shallow, so a difference needs little reduction. The first 5,000 statements had 32 differences.

| Cause | Decision |
|---|---|
| MySQL converts a constant to the type of a materialized derived table's column. `v > '9:30'` compared a `TIME` as text here, and `id = '9007199254740993'` matched two ids. | Corrected |
| A temporary table pads `IF(c, price, 0)` to `0.00`. | Corrected with the prediction that quotients already use. A sorted join remains different, since MySQL's join order decides. |
| `COALESCE` and windows of a `BIT` send digits. | Corrected. The first guess included `IF`, but that probe had a window in its select list, whose temporary table caused the digits. `IF` is refused where it sends another type's form. |
| `NULLIF` of a fractional date is read through an integer. | Corrected for date functions. Refused beside a date column, and where MySQL rounds to second 60. |
| The value of a scalar subquery is not converted to a column's type, and its text becomes a number without a warning. Strict writes failed here. | Corrected |
| `IN` and `BETWEEN` of a temporal column with constants of mixed types; `> ALL` of a number and strings; a `UNION` in which MySQL clamps `COALESCE(unsigned, 0)` | Refused |

## Proving that MySQL contradicts itself

A differing statement is repeated on MySQL under five `optimizer_switch` settings, on copies of the tables and views without keys, and after rewrites that keep its
meaning, such as `GROUP BY RAND() * 0, ...`. If one variant gives Transload's answer, the statement is counted apart. Before, the switches alone counted as equal, which hid their number.

The switches left 18 of 100,000 statements of the generator of names (seeds 9101 to 9105). The copies and the first rewrites explained 5. The other 13 were reduced:

| Count | Form | MySQL gives Transload's answer for |
|---|---|---|
| 9 | `COUNT(DISTINCT x + MAX(outer))` is 1 | `BIT_COUNT(BIT_OR(1 << ...))`. A second, volatile argument of `COUNT` changes nothing. |
| 1 | `NOT IN` with a correlated subquery in `HAVING` | The same predicate in the select list, or grouping by a sort |
| 1 | `LIMIT 3` returns two rows | The query without `LIMIT`, which has three |
| 2 | An outer aggregate in the `WHERE` or derived table of a subquery | The same value as a column. The test cannot make this rewrite. |

The proof shows only that no single answer exists. An application may still depend on the answer of MySQL's usual plan, so docs/reference/sql-compatibility.md lists these faults.

## Types of user variables

MySQL keeps the type of a user variable from the first execution of a program's statement, until a cache evicts the program. That is followed within one client statement.
Following it further needs the types in the state that nodes exchange, and a wrong prediction of an eviction would truncate values that MySQL keeps.
A refusal would break `SET @total = 0` before `@total + price`, which both servers compute alike.
