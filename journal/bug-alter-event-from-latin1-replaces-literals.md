# ALTER EVENT from a latin1 session replaced the body's literals

**Found by** an independent model's test of the fixes. It was a regression of [storing the session's collation](bug-alter-event-in-other-collation-blocks-rollback.md).

**Symptom.** After `ALTER EVENT e ENABLE` from a latin1 session, the event stored `??` for `完了`, and its `DELETE` matched other rows.

**Cause.** Literals are converted to the stored collation's character set at each run.

**Fix.** The event keeps its collation if the session's character set lacks a character of the body. Views and routines take a collation only together with a new body.

**Cost.** MySQL instead reads the body's bytes as latin1, so such an event differs from the old source's.

**Test.** `alter_event_from_latin1_replaces_literals.py`.
