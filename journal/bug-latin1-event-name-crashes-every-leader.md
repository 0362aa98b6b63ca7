# A latin1 event name crashed every leader

Found by an independent model's test (`latin1_event_name_crashes_every_leader.py`).

**Symptom.** Each leader panicked in the cutover, with the source fenced.

**Cause.** The name in the event's definition is decoded wrongly, so the lookup by its real name gave nil.

**Fix.** The cutover fails with the remedy. [A later fix](bug-latin1-programs-get-other-name-and-definer.md) corrected the decoding.

**Test.** The script, now in test/repro/regression.

**Cost.** None.
