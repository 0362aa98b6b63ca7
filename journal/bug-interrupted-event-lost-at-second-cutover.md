# The second cutover dropped an interrupted event

**Found by** an independent model's test.

**Symptom.** A one-time event that a rollback had interrupted ran on neither side.

**Cause.** The cutover kept the event's cursor, but not its uncommitted run.

**Fix.** Such an event starts again with only the source's last start as its cursor.

**Test.** `test/repro/regression/interrupted_event_lost_at_second_cutover.py`.

**Cost.** None.
