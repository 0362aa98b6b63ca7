# The memory of running statements

## Problem

No query may exhaust a node's memory, and all statements share a quarter of it. Reading go-mysql-server's executors showed buffers
that were charged late or never:

| Buffer | Fault |
|---|---|
| `IN`, `ANY`, `ALL` | All rows were read, and then charged. |
| Scalar subquery | All rows were read before error 1242. |
| Hash table, cached derived table | Charged while read, but released when the input closed, although the rows stayed. |
| Window function | Arguments, keys and results were not charged, and nothing was released. |
| Values | A select list or a call could hold any number of 64 MiB strings. `[0,0,...]` becomes 88 bytes for each 2 of text. |
| Statement text | A 64 MiB `IN` list became a plan of about 12 GB. |

## Options for values

1. Ask the garbage collector: charge a large value and release it in a cleanup. Not built: a refusal would depend on when the
   collector ran, and forcing a collection of a heap that holds the block cache is slow.
2. Charge where a value is produced. Nothing knows when it dies, so a scan would accumulate the charges of all its rows.
3. Charge where a value is held: a call holds its operands, and a projection holds its last row. A function checks a large result
   before it allocates it. A statement keeps its peak grant until it ends, so such a check also excludes concurrent statements.

We use the third. An operand counts four times, because `CONVERT`, `JSON_QUOTE` and `DATE_FORMAT` reached 320 to 374 MB of resident
memory on a node with 256 MiB while it counted once. `FIND_IN_SET` and `SUBSTRING_INDEX` reached 494 MB by splitting 25 million commas.

Live heap for each token other than commas and parentheses, measured with a collection at every 10% of growth:

| Statement | Tree | Tree and plans |
|---|---|---|
| `IN` list of 200,000 integers | 58 B | 362 B |
| `INSERT` of 60,000 rows | 69 B | 387 B |
| `IN` list of 20,000 pairs | 75 B | 444 B |
| `CONCAT` of 20,000 sums | 96 B | 427 B |

So parsing charges 100 bytes and planning 400. Counting all tokens instead overcharged the `INSERT` 2.3 times.

## Extended inserts

At 400 bytes for each token, one 16 MB `INSERT` of short values needs about the whole default pool of 1 GiB, and a parallel restore of 1 MB
statements exhausts it too. Two changes:

- From 1,024 values on, plain literals bypass the binder and are bound when their row is inserted. They cost only their tree.
- From 10,000 tokens on, the tree is built at execution, which waits for memory. Waiting in the parser would have been simpler, but it has no
  context for `KILL`, and its charge ends before planning, so waiting statements would hold trees that nothing counts.

With the default 4 GiB, 32 sessions that each inserted 1 MB at once all succeeded, with a peak of 1.9 GiB of resident memory, and so did 8
with 16 MB (278,000 rows of 7 values), with 3.8 GiB. The text of a waiting statement is still not charged.

## Spilling

`storage.Sorter` already merges compressed, checksummed runs, so all spilling is a sort by key and arrival number.

- A sort moves to it whole.
- `GROUP BY` keeps the groups that it has and sorts only the rows of new groups. Partitioning by hash would avoid the comparisons, but
  needs recursion for skew and a second file format.
- `DISTINCT` must keep the order of an `ORDER BY` below it, so it sorts twice: by key, and then by position.

An operator spills at an eighth of the pool. Waiting until the pool is empty would let one sort fail every hash join beside it.

On a node with `--memory 256MiB`, on a shared machine: sorting 3 million rows took 6.6 s, 2 million groups 4.8 s, `DISTINCT` of 2 million
rows 6.6 s. Of 30 statements that each exceed the budget in another way, one reached 266 MiB of resident memory (`GROUP_CONCAT`, whose text
doubles) and the others at most 222 MiB, as did 60 sessions that ran three of them at once. A node killed during a sort had removed its
22 MB of runs when it served again. `GROUP_CONCAT` now charges twice its buffer; five attempts with 30 MB to 1 GB were refused at a peak of 223 MiB.

## Not covered

Windows, hash joins, `IN` subqueries, `INTERSECT` and `EXCEPT` fail with error 3170 instead of spilling. The first 256 KiB of each
statement, and the plans of idle prepared statements, are not charged.
