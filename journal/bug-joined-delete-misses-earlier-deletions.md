# Some joined DELETEs do not see their earlier deletions

Found while fixing other bugs, by comparison with MySQL 8.4. Open, as in 443ddc7.

**Symptom.** A `DELETE` removes other rows than in MySQL if a stored function reads the target, or if a cascade removes the partner of a later row in a merged derived table or in a join that gives the target an index range.

**Cause.** MySQL deletes each row of the first table before it tests the next. Here the join is read first.

**What failed.** Repeating these joins for each row caused worse bugs: [the repeated derived table](bug-joined-delete-rereads-derived-table.md), [calls for unmatched rows](bug-joined-delete-calls-function-for-unmatched-rows.md) and [locks on all rows](bug-straight-join-delete-locks-all-rows.md). It was undone for them.

**Test.** test/repro/open/answers/joined_delete_misses_earlier_deletions.py, which is expected to fail.
