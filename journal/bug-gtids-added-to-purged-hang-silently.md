# GTIDs added to gtid_purged were awaited forever

Found by an independent model's test.

The stream checked gtid_purged only when it connected. It now checks again when awaited transactions stay absent while the source is idle or sends later ones. The watch for DDL does so after 3 s.

**Test.** `test/repro/regression/gtids_added_to_purged_hang_silently.py`.
