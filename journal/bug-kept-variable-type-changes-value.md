# The retained type of a user variable changed its value

Found by an independent model's test. No release had this regression.

**Symptom.** In a second `CALL`, a binary UUID after `''` got error 3854, -3 after an unsigned value became 18446744073709551613, and an integer after a `DECIMAL` gained 30 zeros.

**Cause.** Each read converted the value to the first type. MySQL does so only in some uses.

**Fix.** `keepsFirstType` retains the first type only for the pairs of types where no compared use became worse.

**Siblings.** 9 first values, 9 second values and 9 uses, by `CALL` and `EXECUTE`. Of these 1,458 cases, 418 differ from MySQL 8.4 in 443ddc7. Before the fix 108 did, 58 of them regressions. Now 134 do, none of them a regression.

**Test.** retained_variable_types.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** Those 134 stay open; test/repro/open/answers/remaining_query_differences.py has one such case.
