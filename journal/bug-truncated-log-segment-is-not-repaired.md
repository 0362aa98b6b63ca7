# A shortened log segment was not repaired

Found by an independent model's test.

The node exited with EOF at every start. See [the shared cause](bug-read-error-neither-stops-nor-repairs.md).

**Test.** `test/repro/regression/truncated_log_segment_is_not_repaired.py`.
