# A joined DELETE with NOT EXISTS removed extra rows

Found by an independent model's test (`joined_delete_with_not_exists_deletes_extra_rows.py`).

**Symptom.** It deleted 100 orders where MySQL deletes 1. No release had this regression.

**Cause.** The subquery [saw the cascades](bug-joined-delete-misses-earlier-deletions.md), but MySQL materializes it if that costs less.

**Fix.** A join with `EXISTS` or `IN` of a cascading table is read before the first deletion again. That left rows which MySQL deletes when it uses lookups
(`not_exists_misses_cascades.py`). So with an index, the join now runs twice: without deletions, and between them. If the first target's rows differ, MySQL's answer depends on its plan,
and the statement gets error 1235 and is undone.

**Test.** test/repro/regression/joined_delete_with_not_exists_deletes_extra_rows.py and `TestDeleteIsRefusedOnlyIfCascadesChangeItsSubquery`.

**Cost.** Such a join is read twice. The refusal also occurs if the cascades change the join itself and not the subquery. It hit 1 of 36,000 random joined deletions.
User variables that triggers have assigned are not restored.

**What failed.** Predicting the plan from the indexes. MySQL materialized an indexed child for three of five sizes.
