# A joined DELETE counts a row that MySQL leaves to a cascade

Found by an independent model's test.

A child with a unique key that is joined after another child is counted, and its trigger fires. By reading, `takeLeadingScans` takes it for a constant table. [joined-write-order.md](joined-write-order.md) has the fix.

**Test.** joined_write_plans.txt in internal/sql/engine/testdata.
