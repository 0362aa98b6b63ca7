# Many DISTINCT aggregates did not spill

- **Found by:** An independent model's test.
- **Symptom:** `COUNT(DISTINCT)` over 50 groups got error 3170 on an idle node.
- **Cause:** Each aggregate of each group had its own threshold and its own external sort.
- **Fix:** All aggregates of an operator share one threshold and one sort, which is read when the first of them finishes. Each level of `ROLLUP` has its own, since levels finish at different times.
- **Siblings:** Several aggregates without groups had the same cause. `GROUP_CONCAT` still does not spill.
- **Tests:** `grouped_count_distinct_does_not_spill.py`, `TestDistinctAggregatesOfManyGroupsShareOneSpill`.
- **Cost:** Several medium-sized aggregates spill earlier.
