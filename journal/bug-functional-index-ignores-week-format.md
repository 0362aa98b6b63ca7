# A functional index ignored default_week_format

Found by an independent model's test (`functional_index_ignores_week_format.py`).

**Symptom.** A search missed rows, and a unique index accepted duplicates.

**Cause.** Keys of EXTRACT(WEEK) have format 0.

**Fix.** Other sessions do not use the index, and a unique one refuses their rows with 1235.

**Test.** `test/repro/regression/functional_index_ignores_week_format.py`.

**Cost.** None measured.
