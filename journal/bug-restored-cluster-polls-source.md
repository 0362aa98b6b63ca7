# A restored cluster polled the source

**Found by** an independent model's test.

**Symptom.** It sent ten queries a second.

**Cause.** The lag monitor also runs during a pause.

**Fix.** A restored record is marked as detached until `migrate resume`, and has no monitor.

**Test.** `test/repro/regression/restored_cluster_polls_source.py`.

**Cost.** None.
