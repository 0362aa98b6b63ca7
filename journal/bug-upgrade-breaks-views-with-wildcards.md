# An upgrade broke views with SELECT *

Found by an independent model's test (`upgrade_breaks_views_with_wildcards.py`).

**Symptom.** They gave 1356.

**Cause.** The first releases stored the expansion with other generated column names.

**Fix.** In such an expansion, an unknown name that fits the earlier rule is resolved by its position.

**Test.** `test/repro/regression/upgrade_breaks_views_with_wildcards.py`.

**Cost.** None measured.
