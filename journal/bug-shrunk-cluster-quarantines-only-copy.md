# A shrunk cluster quarantined its only copy

Found by an independent model's test.

The identity still named the removed voter as a source for repairs. See [the shared cause](bug-member-removal-forgotten-after-crash.md).

**Test.** `test/repro/regression/shrunk_cluster_quarantines_only_copy.py`.
