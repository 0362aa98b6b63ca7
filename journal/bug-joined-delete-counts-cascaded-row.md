# A joined DELETE counts a row that MySQL leaves to a cascade

Open. Found by an independent model's test.

A child with a unique key that is joined after another child is counted, and its trigger fires. By reading, `takeLeadingScans` takes it for a constant table. No fix was attempted, for lack of time.

**Test.** `test/repro/open/answers/joined_delete_counts_cascaded_row.py`.
