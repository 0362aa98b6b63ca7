# Alternating zone offsets stalled the old source

Found by an independent model's test of an earlier fix.

The offset followed each row's TIMESTAMP even if no expression read it. Each change starts an event, for which MySQL scans a keyless table. The last offset now stays while it reproduces the rows.

**Limit.** A keyless table whose stored values need alternating offsets, such as HOUR(timestamp_column), is still slow there.

**Test.** `test/repro/regression/alternating_zone_offsets_stall_rollback.py`.
