# A large row made a rollback compare all tables

**Found by** an independent model's test of the search for manually committed GTIDs.

**Showed.** After an update whose two images exceed the old source's `max_allowed_packet`, every table was pending.

**Cause.** `SHOW BINLOG EVENTS` cannot pass such an event, so the leader could not rule out a skipped transaction behind it.

**Fix.** After that error, the leader reads the same range as a replica, and keeps only the event headers. If that fails too, all tables are compared as before.

**Test.** `large_row_event_makes_rollback_compare_all_tables.py`, which also skips a transaction behind such an event. **Cost.** Those events are transferred once.
