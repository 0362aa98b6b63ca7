# An event with an earlier database collation refuses a cutover from MySQL 5.7 (open)

**Found by** a review of the known limits (`mysql57_event_with_earlier_collation_refuses_cutover.py`).

**Shows.** After `ALTER DATABASE ... CHARACTER SET`, the cutover is refused until each older event is created again or disabled. Nothing has changed then.

**Cause.** The cutover must disable the source's events, and any `ALTER EVENT` stores the present collation of the database. Before 8.0.22, no read-only database can stop the event instead.

**An attempt.** A build followed each `ALTER EVENT` with an unlogged `UPDATE mysql.event` that restores the collation. The script passed with an account that has all privileges.
It was undone for two reasons, both from the code. The documented account may not update that table. And a crash between the two statements changes the event's collation silently, because the next attempt reads the new one.
A fix must record the collation in the migration's record, and run the update in the applier. Until then the refusal is safer.
