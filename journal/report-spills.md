# Reports that exceed the memory

Hash joins, `IN` sets, `INTERSECT`, `EXCEPT` and windows failed with error 3170 beyond the memory for statements. Temporary tables failed with 1114.
A self-join of TPC-H's 6 million line items did so with `--memory 4GiB`.

| Operator | On disk |
|---|---|
| Hash join, shared CTE, `IN` set | The rows are sorted by a 64-bit hash of their key into a file of checksummed 2 KiB pages. A lookup reads one page. The consumer tests the equality again, so no key is stored. |
| `INTERSECT`, `EXCEPT` | Both inputs are sorted by key, and the result by its sequence number. |
| Window | One external sort for each call. A large partition goes into the same kind of file, with the row's index as its key and a cache of 16 pages. The functions read rows through one accessor, so they are written once. |
| Temporary table | The temporary database and the log of large transactions. The log serves as the undo log. |

## Choices

A partitioned hash join would read sequentially, but it changes the order of the left rows, which the planner relies on to omit sorts.
It also cannot serve an `IN` inside an expression. It was not built. The cost of the choice is a random read for each probe once the file exceeds the page cache.
The index of pages takes 1.6% of the file's size in memory.

These operators spill when their statement holds half of the pool, and not at an eighth as sorts do, because random access loses more on disk.
A statement that needed between half and all of the pool is now slower.

`RANGE` frames used a binary search for each row, which would touch many pages. The search now gallops from the previous boundary.

## Tests

`TestSpilledResultsEqualThoseInMemory` compares rows and their order with an engine that has enough memory.
`TestTemporaryTableOnDiskEqualsOneInMemory` does so through savepoints, failed statements and `ALTER TABLE`. It found that the first undo applied each change again.

Still in memory: `GROUP_CONCAT`, JSON aggregates, recursive CTEs, members of a row `IN` that contain NULL, and window results much larger than their input.
Failures of the disk under these files are not tested.
