# Unsigned difference guard is evaluated last

Found by an independent model's test (`unsigned_difference_guard_is_evaluated_last.py`).

**Symptom.** Trigger: a row has total = used, WHERE total - used > 0 excludes it, and a join key or later condition would fail for it. Result: errors 1690 and 1365.

**Cause.** An earlier fix introduced it. compileConditions and needsJoinedRow (3000eaf) defer every isFallible condition, also where it is the guard.

**Fix.** That of [the JSON_VALID guard](bug-json-valid-guard-is-evaluated-last.md).

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.
