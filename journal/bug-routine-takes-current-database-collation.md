# A routine followed ALTER DATABASE

Found by an independent model's test.

Parameters and variables took the database's current collation. `Object.DatabaseCollation` now keeps the earlier one; the load reads it, and ALTER DATABASE sets it. Such an entry needs version 8, so that statement waits for the end of a rolling upgrade. Routines that earlier releases stored keep their meaning.

**Test.** `TestProgramsKeepTheCollationOfTheirCreation`.
