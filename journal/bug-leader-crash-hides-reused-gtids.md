# A leader crash hides that a restored source reuses GTIDs

Open. Found by an independent model's test.

If the leader crashes or the migration pauses, and the source returns without its last 2 s, the cutover succeeds without the source's next writes. The record `migration/binlog_end` is written every 2 s, and not with each batch. No fix was attempted, for lack of time.

**Test.** `test/repro/open/loss/leader_crash_hides_reused_gtids.py`.
