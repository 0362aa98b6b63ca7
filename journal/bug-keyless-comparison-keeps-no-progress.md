# The comparison of a table without a key keeps no progress

**Found by** an independent model's test of the fix of [bug-dump-with-where-and-no-comments-loads.md](bug-dump-with-where-and-no-comments-loads.md).

**Symptom.** While index DDL on such a table, or leader changes, recur faster than one scan of it, no cutover can begin.

**Cause.** The table is one query and one multiset, which starts over after any interruption. `verify` always had that limit, but a cutover did not need it.

**Fix.** Both sides hold the rows in nearly the order of their insertion. Every 1,024 rows the comparison checks whether the sums of their hashes are equal, and then saves the cluster's key.
The next snapshot counts the cluster's rows up to that key, and the source skips as many. If the remainders differ, the whole table is compared, so a changed order reports no false difference.

**Rejected.** Classes of row hashes would cost the source a whole scan each.

**Limits.** The source's skip must fit between two interruptions, as in the load. A table with partitions, or one that is hashed for a slow link, still starts over (`test/repro/open/progress/partitioned_keyless_comparison_starts_over.py`). With partitions, an insert shifts the skipped rows, and duplicates could then hide a difference.

**Test.** `TestComparisonOfATableWithoutAKeyResumes`.

**Cost.** A field in the saved progress, which earlier releases ignore.
