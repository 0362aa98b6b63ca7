# SUM(DISTINCT) of text counted equal numbers twice

**Found by** an independent model's test (`sum_distinct_of_text_counts_equal_numbers_twice.py`).

**Cause.** The key for duplicates was that of the text.

**Fix.** For `SUM` and `AVG`, it is that of the `DOUBLE`, also for JSON.

**Tests.** The script, and `distinct_sums_and_recursive_integers.txt`. **Cost.** None.
