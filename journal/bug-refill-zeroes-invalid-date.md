# The refill zeroed an invalid date

Found by an independent model's test.

**Cause.** MySQL copies a MEMORY table for the `ALTER TABLE` that restores its counter, and that ran without `ALLOW_INVALID_DATES`.

**Fix.** It has that mode.

**Test.** `TestRollbackRefillsMemoryTablesAfterARestart`.
