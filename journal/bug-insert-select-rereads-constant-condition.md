# Insert select rereads constant condition

Found by an independent model's test (`insert_select_rereads_constant_condition.py`).

**Symptom.** Trigger: WHERE uses a value that MySQL evaluates once per statement, and the inserted rows change it: a DETERMINISTIC function with constant arguments that reads the target (a watermark), or a user variable that a trigger of the target also assigns. Result: one row, without an error or warning.

**Cause.** An earlier fix introduced it. 8e2ff03 interleaves reading and writing (feedback.readsState), but the condition is evaluated again for each row, while MySQL caches it as constant for the execution.

**Fix.** sql/dml/cached_constants.go caches them for the execution, as MySQL does.

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.

**What failed.** The first fix also cached them in UPDATE and DELETE, which then deleted rows that MySQL keeps. There MySQL caches only a wholly constant condition and the range of an index. row_feedback.txt has those cases.
