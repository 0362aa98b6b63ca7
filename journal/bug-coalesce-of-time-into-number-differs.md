# `COALESCE()` of a time was stored as another number than in MySQL

**Found by** generated DDL after a cutover, in an independent model's test.

**Symptom.** `seconds FLOAT(7,2) AS (COALESCE(b, a)) STORED`, over `TIME(2)` columns, was 1 in the cluster and 0 on the source after a successful rollback.

**Cause.** MySQL stores the text of a function that returns one of its arguments. A strict write gets error 1265. The cluster converted the value by its type.

**Fix.** `expression.ConvertForColumn` stores the text in generated columns and defaults, also in DDL. A replay of a statement of `96ea947` keeps the old value, and an upgrade rebuilds an indexed virtual column.
Assignments still get error 1235, now also for `BIT`, `YEAR`, and a `DATE` in a `TIME` column.

**Siblings.** 180 tables of five functions, four operand types and nine column types. Twelve differed: without strict mode, a JSON string for a date, time or year is NULL or 0 in MySQL.
A date or time is now NULL too (`generated_json_dates.txt`); the year was not changed. A strict `DELETE` of a row with such an indexed virtual value gets error 1292 in MySQL, and succeeds here.

**Tests.** `temporal_operands.txt`, and `coalesce_of_time_into_number_differs_on_old_source.py`, whose insert is now not strict because MySQL rejects it otherwise. **Cost.** Such a strict insert fails, as in MySQL.
