# After ALTER EVENT from a latin1 session, the old source's event has other literals (open)

**Found by** an independent model's check after the last fixes. `96ea947` has it too.

**Symptom.** After the cutover, a latin1 session alters an event whose body has `'完了'`. After a rollback, the event stores `??`, and its `DELETE` matches other rows.

**Cause (inferred).** The cluster [keeps the event's collation](bug-alter-event-from-latin1-replaces-literals.md), but its binlog has the session's, with a client character set of utf8mb4. MySQL stores both.

**Not attempted.** Logging the event's collation instead of the session's is left to try.

**Test.** `open/loss/rollback_after_latin1_alter_event_replaces_literals.py`.
