# Reports of the first release counted as malformed

Found by an independent model's test.

Release 95ef8f9 sends five varints, and the decoder required six, so it closed the link at each heartbeat. The sixth is now optional, and defaults to format 1.

**Test.** `test/repro/regression/rolling_upgrade_from_first_release.py`.
