# A rollback changed the character sets of events

**Found by** an independent model's test of the fix of [bug-event-runs-on-restarted-source.md](bug-event-runs-on-restarted-source.md), which caused it.

**Symptom.** After a rollback, an event from a latin1 client failed at each run, and others compared text under another collation.

**Cause.** Any `ALTER EVENT` stores the session's character set and collation and the database's present collation, but keeps the body's bytes. That fix altered every enabled event twice.

**Fix.** Both statements now run in a session of the source that has the event's character set and collation. An event whose database collation would change is not disabled, and so belongs to the open part of that bug.

**Siblings.** The rollback had always changed the collation of events that were created on the cluster; it no longer does.

**Test.** `TestRollbackKeepsTheCharacterSetsOfEvents`.

**Cost.** The statements that a rollback prints for the operator start with a `SET`.
