# TransloadNoSpareNode counted learners

Found by an independent model's test.

The rule now uses the new metrics `transload_voters` and `transload_voters_reachable`.

**Test.** `test/repro/regression/no_spare_alert_counts_learners.py`.
