# Remaining differences of queries

Found while fixing other bugs, by comparison with MySQL 8.4. Partly open.

**Symptom.** A strict `DELETE ... WHERE id = 77 + ?` with `''` fails even if no row has that key. `MAX(NULLIF(bit, n))` returns bytes where MySQL's temporary
table gives a number. One statement that MySQL rejects with error 1093 succeeds. Some retyped user variables are read in their current type
([why](bug-kept-variable-type-changes-value.md)).

A view may call a function that reads a temporary table, and deprecation warnings are missing.

**Cause.** The script gives it for each case. The `DELETE` and `MAX` depend on MySQL's plan.

**Fixed part.** `CREATE [TEMPORARY] TABLE ... SELECT` gets error 1746 from the text of its functions, even if none runs (tableless_derived_calls.txt).

`removeDateSuffix` drops any invalid suffix of a compared time parameter, not only letters (date_parameter_suffix.txt).

**What failed.** Binding `SET n = ? / ?` as `DIV`. MySQL truncates only in a signed context, and only until another type of any parameter makes it prepare the statement again.
The change stored wrong values in 5 of 15 sequences of two executions that had been right, and was undone.

**Test.** test/repro/open/answers/remaining_query_differences.py, which is expected to fail.

**Later.** [Closed](parameter-types-and-mysql-version.md), with other tests.
