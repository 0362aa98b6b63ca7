# The cutover fenced a running event

**Found by** an independent model's test.

**Symptom.** The last run of an event failed on the source, and counted as done.

**Cause.** The cutover waited only if some event was enabled, and found running ones only in `performance_schema`.

**Fix.** It always stops the scheduler and waits, before and within the attempt. Without `performance_schema` it reads the process list.

**Test.** `test/repro/regression/cutover_fences_running_event.py`.

**Cost.** A running event of any database delays the cutover. If the source has an event, the attempt takes 50 ms longer before its fence.
