# A replay renamed the time zone of an event

**Found by** an independent model's comparison of restored definitions.

**Symptom.** After a replay, and on a standby, an event of the zone `SYSTEM` or `UTC` had `+00:00`. It ran at the same times.

**Cause.** The Query event has only the offset of a zone without transitions, because a MySQL replica may lack zone tables.

**Fix.** The replay comment carries the name as `event_time_zone`. Earlier releases ignore it.

**Not fixable.** A function from the binlog of `96ea947` is replayed with the `READS SQL DATA` that it added for replicas.
Its text equals that of a function whose client wrote the characteristic. Only the definition differs, not the behavior.

**Test.** `replay_renames_time_zone_of_event.py`.

**Cost.** Such DDL has the comment in the binlog.
