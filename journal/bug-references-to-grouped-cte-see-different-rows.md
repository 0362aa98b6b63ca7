# Two references to a grouped CTE saw different rows (K39)

**Found by** an independent model's test (`references_to_grouped_cte_see_different_rows.py`).

**Cause.** Each reference was planned alone, and could pick another row for an ungrouped column.

**Fix.** Without `ONLY_FULL_GROUP_BY`, a grouped CTE with several references is evaluated once.

**Tests.** The script. **Cost.** Conditions no longer move into such a CTE.
