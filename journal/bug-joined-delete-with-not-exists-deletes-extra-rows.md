# A joined DELETE with NOT EXISTS removed extra rows

Found by an independent model's test (`joined_delete_with_not_exists_deletes_extra_rows.py`).

**Symptom.** It deleted 100 orders where MySQL deletes 1. No release had this regression.

**Cause.** The subquery [saw the cascades](bug-joined-delete-misses-earlier-deletions.md), but MySQL materializes it if that costs less.

**Fix.** A join with `EXISTS` or `IN` of a cascading table is read before the first deletion again.

**Test.** test/repro/regression/joined_delete_with_not_exists_deletes_extra_rows.py.

**Cost.** Rows remain where MySQL uses lookups: test/repro/open/answers/not_exists_misses_cascades.py.

**What failed.** Predicting the plan from the indexes. MySQL materialized an indexed child for three of five sizes.
