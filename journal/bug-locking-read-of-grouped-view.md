# FOR UPDATE reached into a grouped view

Found by an independent model's test (`locking_read_of_grouped_view.py`).

**Symptom.** The view showed later commits, and blocked writers.

**Cause.** The tables of every view were lockable.

**Fix.** Only those of a merged view are.

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.
