# A streamed view AS TABLE gained columns

Found by an independent model's test.

[Rebound names](bug-streamed-view-rebinds-names.md) has the cause and the fix.

**Test.** `TestStatementsWhoseTextIsNotEnough`.
