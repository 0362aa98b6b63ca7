# TIMESTAMP(x) in a table definition kept its fraction

**Found by** an independent model's test (`generated_timestamp_function_differs_on_old_source.py`).

**Showed.** A stored column had `23:59:59.678` in the cluster and the next second on the old source, and the rollback was refused.

**Cause.** MySQL stores that call in a generated column, a default or a check as `CAST(x AS DATETIME)`. The cluster kept the call.

**Fix.** The cluster stores the cast too. Tables of earlier releases, and replays of their statements, keep the call and their values.

**Still open.** In a functional index the values are equal, but MySQL prints a cast with the argument's precision, so the definitions differ.

**Test.** The script. **Cost.** None.
