# MyISAM's numbering by group changed silently

Found by an independent model's test.

The cluster has one counter for each table. `checkKeys` now makes such a table need an exclusion, at the start and at the cutover.

**Test.** `test/repro/regression/myisam_group_numbering_changes.py`.
