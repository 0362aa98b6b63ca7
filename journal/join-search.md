# Join orders and scans of reports

The greedy order accepted cross products and used fixed selectivities. Four TPC-H queries were 2.5 to over 10 times slower than in MySQL for that reason.

All figures are for scale 1 with primary keys only, on four cores of a heavily loaded host. They are single runs unless stated. Identical runs differed by 20% or more.

## The search

The greedy order is computed first. Only if it costs 200,000 rows or more, and the statement takes no locks, is the order searched.
So short queries do no sampling or searching, and no write or locking read changes its order.

The search is dynamic programming over sets of inputs, from each first input. It is exhaustive up to 9 inputs, and keeps the best few sets beyond that.
Filters are evaluated on 1,024 sampled rows. An equality selects one pair in as many as the key has values. That count comes from a unique key, an index or the sample.

| Query | Greedy, s (CPU s) | Searched |
|---|---|---|
| Q2 | 0.97 (1.2) | 0.35 (0.6) |
| Q5 | Over 9 | 3.3 (4.8) |
| Q7 | 4.8 (8.9) | 4.2 (5.4) |
| Q8 | Over 9 | 3.4 (5.5) |
| Q9 | 7.9 (13.5) | 8.8 (15.2) |
| Q19 | 4.9 (10.4) | 6.0 (12.8) |
| Q21 | Over 9 | 6.6 (8.2) |

Two more alternated runs, with all changes of this page, gave 5.0 and 9.0 s against 9.7 and 9.4 s for Q9, and 4.4 and 4.8 s against 6.8 and 6.3 s for Q19.
Q19 has the same operators in both builds, and in a fourth run both exceeded 8 s. So the loss may be noise, but it needs a measurement on an idle machine.

Samples are spread evenly over the key space, so they are biased if the keys are. A cached plan keeps the selectivities of its first parameters for its 2 seconds.

## Hints

`STRAIGHT_JOIN` and the join hints give a table predecessors. The planner prefers steps whose predecessors are read, so a hint that contradicts an outer join cannot prevent a plan.

## Repeated scans

Q17 scans all line items for each outer row. After four complete scans, such a subquery now builds a hash table. Q17 then took 30 s, where the scans would take hours by extrapolation.
Only complete scans count, so an `EXISTS` that ends early builds nothing.

## The scanned row

In Q1 the statement's own goroutine had 47% of the CPU time, mostly for the arguments of aggregates. The workers of the scan now compute those, which leaves it 14%.
A worker that meets a warning or an error leaves the row to the statement. Partial aggregates were not built: they would change sums of `DOUBLE`.
The elapsed time did not improve, with only about two cores available: 11.2, 9.5 and 9.7 s before, and 10.6, 9.7 and 10.0 s after. The CPU time was 23.5, 20.1 and 20.3 s, and then 22.3, 22.2 and 23.6 s.

In Q6, 55% of the CPU time is in the one shared iterator, mostly reading and decompressing blocks. Commit 07bacdfe lets workers seek to extrapolated keys, to load blocks in parallel.
In Q1 the iterator's share fell from 26% to 18%, but Q6 took 3.6, 4.2 and 4.6 s against 3.1, 3.3 and 4.3 s. It was removed. An iterator for each worker remains to be tried.

## Tests

`TestSearchedJoinOrders`, `TestHashedSubqueriesAgreeWithRepeatedScans` and `TestLongScansAgreeWithLockingScans` compare each path with a locking read, which never takes it.
