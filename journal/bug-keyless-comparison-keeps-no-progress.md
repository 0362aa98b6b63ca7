# The comparison of a table without a key keeps no progress

**Found by** an independent model's test of the fix of [bug-dump-with-where-and-no-comments-loads.md](bug-dump-with-where-and-no-comments-loads.md).

**Symptom.** While index DDL on such a table, or leader changes, recur faster than one scan of it, no cutover can begin.

**Cause.** The table is one query and one multiset, which starts over after any interruption. `verify` always had that limit, but a cutover did not need it.

**Still open.** No fix was tried. An offset is valid only within one snapshot, and each class of row hashes costs the source a whole scan. The requirement stays, because the bug before it lost rows.

**Test.** `test/repro/open/progress/keyless_comparison_keeps_no_progress.py`.
