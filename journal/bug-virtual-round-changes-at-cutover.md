# A virtual column with ROUND or GREATEST changed its value at the cutover

- **Found by:** An independent model's test.
- **Symptom:** A virtual `ROUND(a/b, 6)` of MySQL 5.7 or 8.0.21 went from 0.714286 to 0.714300, and `GREATEST(5, '10')` of 5.7 from 10 to 5. The preflight and the comparison passed.
- **Cause:** A table's definition follows MySQL 8.4, because an index may hold its value, and the comparison skips virtual columns without an index.
- **Fix:** The preflight refuses those expressions, and names a `CAST` with the same value in all versions. It accepts a `ROUND` that only adds zeros to a number.
- **Remaining:** It does not see a column that the source adds after the preflight. A stored column keeps its values, but new rows follow 8.4. `CASE`, which also follows 8.4 there, was not examined.
- **Test:** `virtual_round_changes_at_cutover.py`. **Cost:** That refusal.
