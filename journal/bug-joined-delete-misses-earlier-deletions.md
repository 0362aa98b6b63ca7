# Some joined DELETEs did not see their earlier deletions

Found while fixing other bugs, by comparison with MySQL 8.4.

**Symptom.** A `DELETE` removed other rows than in MySQL if a stored function read the target, or if a cascade removed the partner of a later row in a view, a correlated subquery or a join
that gives the target an index range. A join of a cascading child on an unindexed column took quadratic time.

**Cause.** MySQL deletes each row of the first table before it tests the next. Here the join was read first, or repeated whole for each row.

**Fix.** `interleaveDeletion` makes the target the outermost loop of the ordinary join, whose rows are deleted as they appear. Tables that a cascade can reach are read by lookups,
and unmerged derived tables once. Without an index, a hash table finds the primary keys of the candidates, which are read again: 1,000 rows took 0.07 s instead of 0.8 s.

**Siblings.** Over 700 statements with `CASCADE`, `SET NULL`, grandchildren, views and functions were compared with MySQL 8.4. Several targets are covered too. `NOT IN` of a cascading child differs,
which depends on MySQL's plan.

**What failed.** Repeating the join as a subquery: [the repeated derived table](bug-joined-delete-rereads-derived-table.md), [calls for unmatched rows](bug-joined-delete-calls-function-for-unmatched-rows.md)
and [locks on all rows](bug-straight-join-delete-locks-all-rows.md). This fix replaces the restrictions that those entries describe.
Exempting a first table that a unique key fixes was wrong: MySQL deletes its row at once too.

**Test.** joined_cascades.txt in internal/sql/engine/testdata and `TestInterleavedDeleteHashesUnindexedChild`.

**Cost.** A join of a view with several tables [can be quadratic](bug-delete-through-join-view-is-quadratic.md), as in MySQL. Each matching row of an unindexed child is read twice. Finding it by its key columns instead of its encoded key left keyless children quadratic,
as an independent model's test showed (`joined_delete_with_not_exists_is_quadratic.py`).
