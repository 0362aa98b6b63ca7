# An old snapshot missed its NULL rows

Script: `old_snapshot_misses_null_rows_after_not_null`, from an independent model's test.

**Cause.** `MODIFY ... NOT NULL` keeps the storage, so an earlier snapshot was accepted, but the plan assumed that the column has no NULL.

**Fix.** `checkView` gives error 1412 if a column is nullable only in the snapshot, as MySQL does after its rebuild. **Cost.** None.
