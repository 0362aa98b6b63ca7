# A joined DELETE removed rows that every plan of MySQL keeps

Script: `joined_delete_removes_rows_that_every_plan_keeps`. A known issue, reproduced by an independent model's test.

**Cause.** Where MySQL selects the first table by cost, the whole join was read first. That has the rows of one of MySQL's plans only if some candidate cascades to no other joined table.

**Fix.** Without such a candidate, the first one with an index lookup, or else the first one, is deleted while the join runs. A refusal would have covered common statements.

**Counts and triggers.** With such a candidate, the targets were still deleted in the order of `FROM`. A new generator, with two to four tables and all three referential actions, found no wrong rows in 3,000 statements,
but 29 counts or sets of triggers that no plan of MySQL has. `sortForBufferedJoin` now deletes that candidate first, unless each other table is joined by its only cascading key. 1 of 10,000 statements remains.
About 40 of the 3,000, which had matched MySQL's own choice, now match another of its plans. The tests are `mysql_write_depends_on_plan_or_cache.py` and `joined_delete_after_constant_target_counts_other_rows.py`.

**A constant target that cascades to a later target** gave the count of no plan, because the planner chose the next table (`joined_delete_after_two_constant_targets_counts_other_rows.py`). It is now fixed like the first one.
In 6,750 generated statements with such a target, 52 had an outcome that no `JOIN_ORDER` hint gives MySQL, and 10 do now. About 110 more equal MySQL's own choice.

**Remaining.** Three of those ten also leave other rows; four did before. Each has a `LEFT JOIN`, for which MySQL may ignore the hints (`open/limits/joined_delete_beside_constant_target_leaves_other_rows.py`).
That guess was wrong for the script's statement. MySQL obeys the hints, but reads the child through an index, and so reaches a row before the cascade removes it.
With `NO_INDEX` or `NO_RANGE_OPTIMIZATION` it leaves the cluster's rows (`TestMySQLContradictsItself`). So its costs decide, and nothing was changed. The other two were not traced.

**Cost.** The forced first table may scan and lock more rows.

**A regression** (an independent model's test, `joined_delete_removes_restricted_parent_first.py`). The candidate without cascades could be a parent that another target restricts, which gave error 1451.
Such a candidate no longer counts. Counts can still be those of a plan that MySQL's costs do not select.

**Success where MySQL gives error 1451** was suspected as a regression of that fix. In 3,000 further generated statements with restricting keys, 23 succeeded only in the cluster, 6 of them unlike `96ea947`, and 33 failed only there.
MySQL gave the cluster's rows and count for each of them, and for all 110 other differences, under some `JOIN_ORDER` hint. Its costs decide whether the parent is deleted first. Nothing was changed.
