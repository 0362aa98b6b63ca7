# A future SET TIMESTAMP hid the lag

Found by an independent model's test.

MySQL 5.7 logs only the session's clock. The lag monitor now ignores a commit time beyond the source's clock.

**Test.** `test/repro/regression/lag_understated_after_set_timestamp.py`.
