# Accepted statements stopped the reverse stream

Found by an independent model's test (`accepted_statements_stop_reverse_stream.py`).

**Symptom.** Twelve statements each ruled out the rollback.

**Cause.** The cluster lacked their checks.

**Fix.** The scope record has the foreign keys of unmigrated tables. Long file names and the stream's own account are refused. Three account errors are MySQL's. [The source parses programs](bug-view-syntax-stops-reverse-stream.md), and [the load uses the global zone](bug-unique-virtual-column-accepts-duplicate.md).

**Siblings and limits.** ALTER FUNCTION ... CONTAINS SQL, dropping and adding the input of a generated column, and non-ASCII bytes converted to ascii also stopped replicas.

**Test.** `test/repro/regression/accepted_statements_stop_reverse_stream.py`.

**Cost.** None measured.
