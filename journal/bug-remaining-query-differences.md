# Remaining differences of queries

Found while fixing other bugs, by comparison with MySQL 8.4. Open; no fix was attempted.

**Symptom.** A strict `DELETE ... WHERE id = 77 + ?` with `''` fails even if no row has that key. `MAX(NULLIF(bit, n))` returns bytes where MySQL's temporary
table gives a number. Three statements that MySQL rejects with error 1746 or 1093 succeed. Some retyped user variables are read in their current type
([why](bug-kept-variable-type-changes-value.md)).

**Cause.** The script gives it for each case. The `DELETE` and `MAX` depend on MySQL's plan.

**Test.** test/repro/open/answers/remaining_query_differences.py, which is expected to fail.
