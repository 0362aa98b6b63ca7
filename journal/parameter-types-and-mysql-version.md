# The remaining parameter types, and conversions that depend on MySQL's version

The reference is MySQL 8.4.2. About 75 expressions with 13 parameter values each were run on it, on 637b8e9 and on the fix.

## Parameters

| Symptom | Cause and fix |
|---|---|
| `CAST(? AS SIGNED)` truncated `'12.7'` | MySQL converts a text parameter to a `DECIMAL` and rounds that. So it does for the integer operands of over 20 other functions, such as `LEFT` and `&`. They now have a context. |
| `? - year_column` failed through mysql2 | The placeholder was declared as an integer. The sketch gave it the context `DOUBLE`, but MySQL truncates a string there. It now has a context that truncates and declares nothing. |
| `LAG(big, 1, ?)` gave text or a `DOUBLE` | Window functions recorded no contexts. |
| `FROM_UNIXTIME(?)` and `SEC_TO_TIME(?)` of an integer lacked `.000000` | MySQL gives that placeholder the type `DECIMAL`. |
| `YEAR(?)` was NULL after an execution with a number | The history treated each function with a numeric result as arithmetic. |
| `CASE` or `NULLIF` of a `TIME` missed a `DATETIME` parameter | Only the comparison operators had the context. Row comparisons and `IN` with a column in its list lacked it too. |

The first version changed cases that had agreed: it refused `? & 255` for 2^64 - 1, truncated negative numbers and divisors beside a `YEAR`, and padded `NULLIF(?, n)` with zeros. The comparison with 637b8e9 showed each.

Differences that remain in the matrix: trailing zeros and the numeric type of some results, such as `? / ?` alone or beside an unsigned column, and negative text in `n * (? + ?)`.
Strings that are no number give other values in `CAST(? AS YEAR)`, `CAST(? + ? AS SIGNED)` and `? / 7`, and so does `'1e1'` in `BIN(?)`. `NULLIF(?, time)` returns the time of a `DATETIME` parameter, where MySQL returns its truncated text.

## The version

MySQL 5.7.20 and 8.0.21 store `?` for an unconvertible parameter, accept any byte in an `ascii` column, and keep the fraction of `n * (? / ?)`. 8.4.2 fails with 3988 and 1366, and truncates the quotient.
One behavior cannot serve both, so the global variable `transload_mysql_version` selects it, and a migration copies it with the other settings. A member of 637b8e9 ignores a setting that it does not know,
so this needs no feature. The threshold is 8.0.22. No release between 8.0.21 and 8.4.2 was run, so it is an assumption, above all for `ascii`.

An [earlier check of `ascii`](bugs-queries.md#ascii-column-accepts-other-bytes) stopped the load of old dumps and truncated copies of a `BLOB`. Now only a session has a version, so the load and the stream do not check. The copy to a `TEXT` is exempt, as in MySQL.
A copy between two `ascii` columns keeps invalid bytes, although MySQL rejects one from `TEXT` to `VARCHAR`.

Truncating `? / ?` [had failed](bugs-queries.md#remaining-query-differences), because MySQL stops truncating when it prepares the statement again. The quotient is now an integer, and gets error 1235 only if the two results differ.

## Other expressions

| Case | Result |
|---|---|
| `NULLIF` of a `TIME` | It has latin1's collation. Its index keeps the stored collation, so it needs no rebuild and still enforces uniqueness. No query searches it any longer. |
| `TIME NOT BETWEEN` with mixed bounds | 68 of 648 probes differed. A `TIME` column beside a string is fixed. A constant beside a column of another type, and a bound that is no time, are refused: MySQL compares packed with unpacked values. That also refuses 27 probes that had agreed on these rows. The 20 with a NULL bound are a fault of MySQL. |
| An `ENUM` in `UNION ALL SELECT NULL`, stored in an integer | Reproduced. MySQL keeps the `ENUM`, and stores its index. Fixed. |
| `SUM` of a `DOUBLE(8,2)` prints `-0.00` | MySQL prints that too, except through a union, whose table rounds it. Fixed there. |
| Errors 1093 and 1352 | Added for merged tables within the subquery, and for the functions of a view. Counting every nested derived table rejected a valid `UPDATE`, and was narrowed. |
| `&&`, `\|\|` and `!` | They warn, except in `PREPARE` and stored programs. |
| A grouped `MONTH` is an `INT` | Fixed in the sent type of each date part. Shortening the functions' own types was not tried, since the precision of stored index keys derives from them. |

## Tests

`derived_parameter_types.txt`, `merged_operand_types.txt`, `parameter_types_test.go` and `sent_type_test.go` in `internal/sql/engine` fail at 637b8e9. `conversions_follow_source_version.py` migrates from 8.0.21,
and `year_minus_placeholder_fails.py` uses mysql2. `TestMySQLContradictsItself` shows two outcomes of MySQL for each difference that stays as its fault or depends on its plan.
