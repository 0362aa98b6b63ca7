# An ignored duplicate advanced MyISAM's counter

Found by an independent model's test (`ignored_duplicate_advances_myisam_counter.py`).

**Symptom.** The next id was 71 instead of 2.

**Cause.** An earlier fix applied InnoDB's rule to every engine.

**Fix.** It applies only to InnoDB.

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.
