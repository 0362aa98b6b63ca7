# RAND(seed) varied in a parallel scan

Found by an independent model's test (`seeded_rand_in_parallel_scan.py`).

**Symptom.** Each execution selected another sample.

**Cause.** Each worker began the sequence again.

**Fix.** No volatile call goes to a worker.

**Test.** stored_results.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** Such a scan uses one core.
