# Review of query execution

A reader who did not write them reviewed parallel scans, index unions, skip scans, samples of groups, iterator reuse and spilling.

## Findings

| Finding | Action |
|---|---|
| A worker copied a row of any size, and charged six times its size. One large row failed a scan with error 3170 that a sequential scan passes. | The read-ahead ends before such a row and starts again later (`TestLongScanPassesRowsThatAreTooLargeToCopy`). |
| A panic while a worker moved the iterator would end the process. | It fails the statement. Found by reading; no test provokes it. |
| An index union evaluated the filter on rows that it had already returned. | It checks for the repetition first. |
| `SUM(a / 7)` and `AVG(a / 7)` differed in every `GROUP BY` that MySQL runs in a temporary table, not only beside windows. | See below (`quotient_sums.txt`). |
| Any quotient in a `UNION` with text shows MySQL's internal digits, not only `AVG` of a constant. | Error 1235. |
| Extended inserts exhausted the memory of statements. | See [query-memory.md](query-memory.md). |
| `s BETWEEN '2020-01-01' AND DATE '2020-12-31'` returned a row with a leading space that MySQL did not. | MySQL's fault: it returns the row with `IGNORE INDEX`. Documented. |
| A select alias in a window's `ORDER BY` expression was reported to give 1054. | It no longer does. MySQL itself gives 1054 for a bare alias. An alias of a later item gives 1235. |

## Sums of quotients

MySQL's answer depends on its plan: a temporary table holds the running sum at the argument's scale, and a sorted input does not.

1. Refuse them. That would break ordinary reports for a difference in the last digit.
2. Round whenever we group by hash. We also hash where MySQL reads an index in order, so answers that match would change.
3. Round where MySQL cannot read the keys in order (chosen): a computed key, a column in no index, or windows above. `DISTINCT`
   aggregates, `GROUP_CONCAT`, JSON aggregates and `ROLLUP` make MySQL sort, so they do not round.

An indexed key that MySQL still groups in a temporary table, as in some joins, and a key of a derived table may differ as before.

## Checks without findings

1,006 random statements on 9,000 rows agreed with MySQL on a copy without indexes: descending and unique indexes, NULLs, two collations,
`OR`, `LIMIT`, and reads after the transaction's own updates and deletes. 105 plans had a skip scan, 374 a sample and 124 a reverse scan.
A first run differed because the MySQL server had another default collation. The tests of long scans, spilling and concurrent
inserts passed under the race detector. `KILL QUERY` ended one long filtered scan at once. Concurrent locking reads were only read, not run.
