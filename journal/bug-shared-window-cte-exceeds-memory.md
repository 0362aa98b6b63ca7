# Shared window cte exceeds memory

Found by an independent model's test (`shared_window_cte_exceeds_memory.py`).

**Symptom.** Trigger: SELECT *, ROW_NUMBER() in a CTE over 300 MB of rows, on a node with --memory=1GiB. The query never uses the wide column. Result: error 3170 (which LIMIT-2 allows for a large statement). On 200,000 narrower rows, the second query takes 1.2 s instead of 3 ms.

**Cause.** An earlier fix introduced it. Derived.IsStoredOnce (3000eaf) now covers windows; the stored result keeps all columns and rows, and does not spill.

**Fix.** The stored result has only the columns that some reference reads. It still does not spill.

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.
