# A view over an invalid table kept wrong columns

Found by an independent model's test.

Its wildcard was expanded from a placeholder or an outdated definition. [Rebound names](bug-streamed-view-rebinds-names.md) has the cause and the fix.

**Test.** `test/repro/regression/view_over_invalid_table.py`.
