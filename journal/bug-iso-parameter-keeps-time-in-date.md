# A DATE parameter kept its time

Found by an independent model's test.

**Symptom.** `? - INTERVAL 1 DAY` with `'2024-03-04T10:00:00.000Z'` gave 10:00, where MySQL gives midnight.

**Cause.** `convertToDate` set the type but not the value.

**Fix.** It clears the time.

**Siblings.** No other context changes the type after parsing.

**Test.** stored_value_types.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** No format changes. Speed was not measured.
