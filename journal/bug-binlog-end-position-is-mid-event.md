# A restored file's last position was invalid on other nodes

Found by an independent model's test (`binlog_end_position_is_mid_event.py`).

**Symptom.** Resuming there gave 1236.

**Cause.** The backfill appended a Rotate event where its peers have a transaction.

**Fix.** The copy is an exact prefix, and a dump moves on with an artificial Rotate event.

**Test.** `test/repro/regression/binlog_end_position_is_mid_event.py`.

**Cost.** None measured.
