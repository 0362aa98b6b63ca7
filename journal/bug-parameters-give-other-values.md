# Placeholders had other types than in MySQL (K36)

**Found by** an independent model's test (`parameters_give_other_values.py`). A matrix of 58 forms with 9 to 19 values each found the siblings.

**Cause.** These placeholders had no context, or one that converted fewer values than MySQL does.

| Form | Now |
|---|---|
| `HOUR(?)`, `MINUTE`, `SECOND`, `MICROSECOND`, `TIME`, `EXTRACT`, `TIME_FORMAT` | Any text or number that is a valid date is one, so `HOUR` of `'10:11:12'` is 0, as in MySQL. |
| `ADDTIME(?, ...)`, `SUBTIME` | The parameter is a `TIME`, from version 80028. That threshold is assumed, not measured. |
| `NULLIF(?, temporal)` | A valid parameter keeps its date. |
| `BIN(?)`, `OCT`, `CONV` | Numeric text such as `'1e1'` is a number. |
| Negative text beside an integer | It is a `DECIMAL`. |
| `IF(c, ?, n)` of text with a fraction | It has its own digits, instead of 30. |
| A number in `? BETWEEN day AND '...'` | It is a date. |
| `CAST(? + ? AS SIGNED)` of text that is no number | Each operand is truncated. |
| `? / ?` under `FLOOR` or `CEIL`, beside an unsigned integer or a `YEAR`, or as an integer argument | An integer, or error 1235 if truncation changes the result. |

MySQL truncates such a quotient only until it prepares the statement again, so no value matches it in both states. Four cases of `TestMySQLContradictsItself` required the exact quotient; they are removed, because the statements are now refused.

**What failed.** A comparison of 961 statements with the earlier binary, at the versions 80400 and 80021, showed three regressions of the first version. It refused `EXTRACT(DAY_HOUR FROM ?)`,
padded `IF(c, ?, n)` of negative text with zeros, and made `? BETWEEN` of an invalid date NULL for 8.0.21. They are fixed.

**Later fixes** (`invalid_operand_parameters.txt`, `temporal_operands.txt`, `invalid_values_convert_unlike_mysql.py`). Text that is no number keeps its fraction in `? / 7`, and is truncated in `CAST(? * ? AS UNSIGNED)`. `NULLIF(?, number)` returns a number.
`NULLIF(?, time)` of an empty text stored 00:00:00, a regression of the row above; it is NULL or an error again. A zero date from `GREATEST` is compared as NULL also within `COALESCE` or `IF`. A `UNION` ends utf8mb3 text at a malformed byte.

**Remaining, not attempted.** An invalid date in `HOUR(COALESCE(?))`; `SUBTIME(?, ...)` of a date with an offset;
and the trailing zeros of `ABS(?)`, `-?` and of numbers beyond 65 digits.

**Tests.** The script, `converted_parameters.txt`, and the rule `converted parameter` of the differential grammar. **Cost.** That refusal.

**A regression** (an independent model's test). `ADDTIME(?, t)` also dropped the date of a parameter of type `DATE`, for which MySQL prepares the statement again. It is no longer converted. Test: `addtime_drops_date_of_date_parameter.py`.
