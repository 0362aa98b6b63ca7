# A function called without its accent lost its writes

Found by an independent model's test.

MySQL compares the names of routines under utf8mb3_general_ci, and the analysis of statement-format writes compared them in lower case. `newProgramKey` now uses that collation, for streamed DDL on routines too.

**Test.** `TestStatementsWhoseTextIsNotEnough`.
