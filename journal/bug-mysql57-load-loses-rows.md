# A load from MySQL 5.7.20 lost key ranges

Found by an independent model's test.

Beside inserts ahead of the scan, a fifth of the rows were missing, and the cutover succeeded.

**Cause.** The scan took a result shorter than its LIMIT as the end of its key range. InnoDB sets `prebuilt->m_end_range` when its prefetch has skipped 100 invisible rows and passed the end of an
index range. If the server stops before it has drained the prefetch cache, the flag stays, and the next range on that table handle ends after its first fetch (MySQL bug 33384537). On 5.7.20 the flag
also outlives the statement, and handles pass between sessions, so the application's queries can set it for the load, and the load's for the application.

**Fix** (`scan/truncation.go`), for every MySQL before 8.0.30. That limit comes from the bug's number, with a margin; the first fixed release was not confirmed.

- A key range with composite bounds is read as its single index ranges, one query each. Only the tail of a result can then be missing, and only after at most 9 rows.
- Such a result, and any from a partitioned table, is checked with a subquery that runs twice on one handle; the first run clears the flag. The read continues with OFFSET, or the round is repeated.
- Each read is followed by one of two rows, which clears what it may have left for the application.

**Siblings.** Whole-table scans, also resumed ones, get the same check. A truncated digest only fails to match, and the rows are then read. Lookups and split bounds need only a first row, which is always right.

**Rejected.** Omitting upper bounds cannot express a composite lower bound. HANDLER has its own handle, but selects no expressions. Repeating a query proves nothing, since another session may set the flag in between.

**Test.** `test/repro/regression/mysql57_load_loses_rows.py`. **Cost.** On those versions, a few round trips for each range query, and a second scan of partitioned tables that sends no rows.
