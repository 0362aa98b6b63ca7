# After ALTER EVENT from a latin1 session, the old source's event has other literals

**Found by** an independent model's check after the last fixes. `96ea947` has it too.

**Symptom.** After the cutover, a latin1 session alters an event whose body has `'完了'`. After a rollback, the event stores `??`, and its `DELETE` matches other rows.

**Cause (inferred).** The cluster [keeps the event's collation](bug-alter-event-from-latin1-replaces-literals.md), but its binlog has the session's, with a client character set of utf8mb4. MySQL stores both.

**Fix.** While the old source follows, that `ALTER EVENT` gets error 1235. Logging the event's collation instead of the session's was not tried.

**Test.** `rollback_after_latin1_alter_event_replaces_literals.py`.
