# RAND(seed) gave other numbers for a variable and in subqueries

Found while fixing other bugs, by comparison with MySQL 8.4. Partly open.

**Symptom.** `RAND(@seed)` gave every row the same number, so `ORDER BY RAND(@seed)` did not shuffle. `id IN (SELECT id FROM t WHERE RAND(3) < 0.5)` selected another sample.

**Cause.** Any seed but a constant restarted the sequence. The subquery scanned its table for each outer row, where MySQL draws a number only for the row that it looks up.

**Fix.** Only a seed that reads a column or is volatile restarts it. `isSeededSample` makes the subquery use an index lookup.

**Open.** 14 of 73 compared statements differ: `NOT IN`, `EXISTS`, unions, aggregates, a lookup that is not unique, and a merged derived table whose column is read twice.
For three of these six forms, MySQL's own answer changed with `optimizer_switch`.

**What failed.** Storing the subquery's rows once. A `DELETE` with repeated outer keys, which had agreed with MySQL, then removed other rows.

**Test.** seeded_random.txt in internal/sql/engine/testdata. [joined-write-order.md](joined-write-order.md) continues with the open forms.

**Cost.** None measured; no format changes.
