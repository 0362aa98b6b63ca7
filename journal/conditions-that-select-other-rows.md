# Conditions that selected other rows than in MySQL

Five kinds of condition read, updated or deleted other rows than MySQL 8.4.2. Each was probed with a matrix of variants on MySQL, on 637b8e9 and on the fix,
so that a case which had agreed before could not change unnoticed. The tests are transcripts in `internal/sql/engine/testdata`. Each fails at 637b8e9.

## FLOAT(M,D)

`price = '19.99'` found nothing, because the column holds 19.98999977. 78 of 384 probes differed.

The first guess was that the tolerance of fixed-scale comparisons also applies to strings. It does not: in the select list, MySQL finds the two unequal too.
Its optimizer converts a literal, parameter or program variable to the column's type, but only in `WHERE`, `HAVING` and the `ON` clause of an inner join.
It leaves a user variable and a function alone. The binder now marks such an operand with `Type.RoundedTo`, which the comparison and the index bounds both read.

The matrix showed two more differences. `IN` and `CASE` have no tolerance in MySQL, so `price IN (19.99, 0.1)` finds nothing there. `BETWEEN` with two equal literals is an equality.
Two probes still differ, both `price = (SELECT '19.99')`. Of 720 random pairs of a type and a literal, 5 differ. In each, MySQL finds a `DOUBLE(M,D)` unequal to the
literal that it stored, but equal after `+ 0`. Test: `scaled_floats.txt`.

## BIGINT and a user variable

`DELETE ... WHERE id = @text` also deleted the adjacent id above 2^53.

| Option | Result |
|---|---|
| Treat an unassigned variable as a constant in the comparator | Not built. The probes show that MySQL compares doubles without an index, in the select list and for `<`, `>` and `<>`. All of those agreed before. |
| Add the exact index range as a second condition | Chosen. MySQL reads the exact range and then filters with doubles, so its result is the intersection. |

This covers `IN`, `BETWEEN`, `OR`, later parts of an index, functions of the variable and `DETERMINISTIC` functions. The first version evaluated the exact bound for each row, which
changed the result of a statement whose function assigns the variable. The bound is now computed once.

`id IN (7, '97716021308405775')` is exact in MySQL on a table of five rows, but not on one of three, which it scans. An older transcript had recorded the scan. Its table now has no key.

Remaining differences in the probes: MySQL also compares exactly through a join equality with an indexed column of another table, in `IN (SELECT @text)` without an index, and for `@double IN (subquery)`.
With a text variable of a stored program, MySQL matches only the adjacent row, and Transload only the right one. Test: `bigint_lookups.txt`.

## A character that the column lacks

In the UCA collations, both servers end a comparison at the first malformed byte, so a scan matches `'mira'` with `'mira🌻'` in utf8mb3. MySQL's range analysis fails to store the
value and finds nothing. An equality on an index now gives an empty range here too, in every character set. That missed `WHERE id = 1 AND handle = ...`, which reads
another index, so a write also tests the value once. It does so only for utf8mb3, to keep that test off ordinary writes.

MySQL's `SELECT` by a unique key does return the row of the prefix. Transload did too, and no longer does: that is another user's row. 17 pairs of a connection's character set and a
column's collation were probed, each without an index, with one and with a unique one. Where the two character sets differ, both servers fail, often with different numbers.
`utf8mb4_general_ci` ordered a string with the byte 0xFF as its prefix, which is also fixed. `BETWEEN` with two such strings still matches the prefix. Test: `four_byte_operands.txt`.

## JSON as a truth value

The two rules were exchanged. MySQL's parser wraps an operand of `WHERE`, `ON`, `HAVING` and the logical operators in `<> 0`, which compares JSON. `IF`, `CASE` and the statements
of stored programs convert it to a number. The binder now adds that test, also below `AND`, `OR` and `NOT`, since the planner turns their operands into conditions.
35 of 100 probes differed. None has other rows now, and `IF(COALESCE(j), ...)` gets the existing error 1235 for a value that is no number. Test: `json_conditions.txt`.

## Fractional seconds in a lookup

An application inserts `10:00:00.6` into a `DATETIME`, and searches for the same value. MySQL rounds the key of a `ref` access and does not test the row again. It does test the row
of a unique key or a range, so `UPDATE`, `DELETE`, `IN` and `<=>` find nothing. The binder predicts that access from the indexes and the other conjuncts.

The first version also rounded in joined writes, as one probe had shown. A generated statement (seed 270109) then updated a row that MySQL did not, so joined writes keep the earlier behavior.
`test/differential` compares indexed tables with MySQL's unindexed ones, and so reported two of 60,000 statements. It now repeats such a query with the index in MySQL. Test: `fractional_lookups.txt`.
