# `JSON_VALUE` rounded decimals, and parsed dates unlike MySQL

**Found by** an independent model's test: stored columns had other values on the old source after a rollback.

**Cause.** MySQL keeps the document's digits for `RETURNING DECIMAL(M,D)`, and rounds only for text or a store. For `RETURNING DATETIME` it rejects delimited text without white space, which includes ISO 8601 with `T`.
It never applies an offset or a seventh fractional digit. The cluster rounded at once, and used the rules of `CAST`.

**Fix.** The decimal has hidden digits, like a quotient, and `ParseJSONTemporal` has MySQL's rules. `RETURNING DATETIME` of a text with an offset is refused: MySQL returns `10:00:00+2:00`, which no column accepts.
The first version refused it in every statement, so rows that `96ea947` had accepted became unreadable. An independent model's test found that (`upgrade_makes_json_value_offset_rows_unreadable.py`).
Now only strict writes are refused. Other statements omit the offset; what MySQL stores for a non-strict write was not compared.
An upgrade rebuilds the affected indexes.

**Tests.** The transcript `json_value_returning.txt` and `json_value_decimal_differs_on_old_source.py`.

**Cost.** Each search of an index on such a decimal also reads the rows with hidden digits, and no query uses a unique one.

**Tried and undone.** MySQL also keeps a fraction, and the time of a `DATE`, in comparisons, casts and arithmetic, but truncates in stores, groups and indexes. Carrying those fields in the value made the comparisons right,
but over 30 statements of about 110 then differed, among them every `GROUP BY`.

**The second attempt** leaves the value truncated, and replaces the call only where it is written as an operand of a comparison, a cast, arithmetic or a few date functions (`binder/temporal_operand.go`). Aliases and groups are not affected.
A condition keeps the truncated value if an index has the expression, as MySQL does under the default collation. Of 194 statements, 133 differed before, and about 50 do now.
The tests are `temporal_operands.txt` and `json_value_truncates_hidden_fraction.py`.

**The third attempt** covers `COALESCE`, `IF`, `CASE`, `GREATEST`, intervals, `ADDTIME`, `TIMEDIFF`, `CONVERT_TZ`, `TIME_FORMAT` and `TO_SECONDS`. They compute with all fields, and only their result is truncated.
Truncating the operand to the result's scale was tried first. It failed for negative differences and nested calls.
`CASE v WHEN v` also restored the fields on one side only, and found no match.
An independent model's test then found that `TIMEDIFF` of two dates had become `NULL`, so it keeps a `DATE` truncated.

**Stores.** An independent model's test found that `SET due = JSON_VALUE(...) + INTERVAL 1 DAY` stored another second or day. MySQL gives a temporal column all fields of such arithmetic, and so does `restoreStoredFields`.
Of 825 statements, 74 differed and 13 do (`json_value_arithmetic_in_stores.txt`): `TIMEDIFF` of a `DATE`, and a `TIME` in a date column or the reverse, which MySQL rejects.
Windows were not compared.

**Refusals.** Where the fields cannot be restored, a value that has them gets error 1235 (`binder/truncated_temporal.go`): arithmetic that `INSERT ... SELECT` stores through `LIMIT`, `DISTINCT`, `GROUP BY`, `UNION` or a derived table, such a group key, and `TIMEDIFF` or `UNIX_TIMESTAMP` of a `DATE`.

**The fourth attempt.** Refusing an operand from a merged view hit every timestamp with milliseconds: of 1,120 statements, 261 that 89daf07a got right. That table now gets a second column with all fields (`binder/merged_temporal.go`), and an ungrouped `MIN` or `MAX` a second aggregate.
Views that a statement writes through, `WHERE` under `ROLLUP`, and `STORED` columns read the fields too. The other refusals apply only if rounding keeps a hidden field. Of 1,312 statements, none that was right is refused, 19 wrong ones are, and about 85 differ.
The refusal of a group key had also given error 1055 if the select list repeated it. Test: `json_value_through_merged_tables.txt`.

**Remaining.** Rows, a grouped `MAX`, the select list of `ROLLUP`, a view's column in a correlated subquery, and the rounding by MySQL's temporary tables under `DISTINCT` or a window.
Virtual columns and functional indexes need a new functions version, since their keys are stored. A refusal there would make stored rows unreadable, and stop the stream.
