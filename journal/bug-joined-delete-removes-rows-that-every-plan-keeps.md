# A joined DELETE removed rows that every plan of MySQL keeps

Script: `joined_delete_removes_rows_that_every_plan_keeps`. A known issue, reproduced by an independent model's test.

**Cause.** Where MySQL selects the first table by cost, the whole join was read first. That has the rows of one of MySQL's plans only if some candidate cascades to no other joined table.

**Fix.** Without such a candidate, the first one with an index lookup, or else the first one, is deleted while the join runs. A refusal would have covered common statements.

**Remaining.** With such a candidate, the targets are still deleted in the order of `FROM`, which decides triggers and counts. The generator of joined-write-order.md was not run again.

**Cost.** The forced first table may scan and lock more rows.
