# A DATETIME parameter beside a TIME kept its date

Found by an independent model's test.

JavaScript has no time type, so mysql2 sends a time of day as a DATETIME. MySQL converts it to the placeholder's type TIME. `ParameterContexts.Convert` converted only strings, so `opens = ?` missed the value that was just stored.

**Fix.** A DATETIME beside a TIME is converted too, in comparisons and branches. In `IF`, `IFNULL` and `CASE`, MySQL 8.4 returned 34:20:30 for 1970-01-01 10:20:30, and Transload returns 10:20:30. `NULLIF` still compares the date.

**Cost.** None. **Test.** `test/clients/testdata/node/check.js`.
