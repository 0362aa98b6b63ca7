# An unnamed index replaced an explicit one

Found by a tester, on real processes.

The inference of implicit indexes matched the source's indexes by name, and the new index would take the old one's name. It now compares their columns too.

**Test.** `test/repro/regression/unnamed_index_replaces_explicit_index.py`.
