# A restart of the source discarded a staged snapshot

Found by an independent model's test.

Three refused connections used up the failures of a source whose last report was still recent. A failure now counts only if the source reports after it.

**Test.** `test/repro/regression/snapshot_restarts_after_source_restart.py`.
