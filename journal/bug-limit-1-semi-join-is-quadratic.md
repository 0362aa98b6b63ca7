# A semi join with LIMIT 1 was quadratic

Found by an independent model's test (`limit_1_semi_join_is_quadratic.py`).

**Symptom.** 30,000 rows took over 20 s.

**Cause.** The worst case was 0 when every row was estimated to match, so no fallback was planned.

**Fix.** At least 1% of the rows are assumed not to match.

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.
