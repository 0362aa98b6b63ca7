# RAND(seed) restarted after a trigger

Found by an independent model's test (`seeded_rand_restarts_after_trigger.py`).

**Symptom.** Every row got the first value.

**Cause.** The generator lived in a cache that each nested statement clears.

**Fix.** It belongs to the execution.

**Test.** stored_results.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** None measured; no format changes.
