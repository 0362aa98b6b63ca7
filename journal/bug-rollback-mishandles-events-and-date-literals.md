# Four faults around a rollback

**Found by** independent models' tests. Each script is the test.

| Script | Showed | Cause | Fix |
|---|---|---|---|
| `source_crash_in_rollback_drops_one_time_event.py` | A one-time event ran on neither side. | The rollback enabled it before it removed the persisted fence. After a crash between the two, the fence failed its run. | Ended events are disabled before that removal, and the others enabled after it. |
| `completed_event_fails_verify_after_cutover.py` | `verify` failed after an event had ended. | The cluster logged its `ALTER EVENT ... DISABLE` in the default collation, which MySQL stores. | It logs the event's own. |
| `generated_invalid_date_blocks_rollback.py` | Error 1525 aborted every rollback. | The pipelined queries that open tables for their counters lacked the retry with more permissive date modes. | After such an error, each table is opened alone. |
| `json_schema_accepts_decimal_as_integer.py` | A row stopped the reverse stream. | The refusal of `1.0` under the schema type `integer` missed a `DECIMAL`. | It includes those with a fraction in their text. |

**Cost.** One more list of the events after a rollback's freeze.

A client's `ALTER EVENT` under another collation caused the same difference; see [its fix](bug-alter-event-in-other-collation-blocks-rollback.md).
