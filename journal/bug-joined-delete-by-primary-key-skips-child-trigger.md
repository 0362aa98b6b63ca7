# A joined DELETE by primary key skips a child's trigger

Found by an independent model's test (`joined_delete_by_primary_key_skips_child_trigger.py`).

**Symptom.** `DELETE i, o ... WHERE o.id = 1` removed the item by a cascade, without its trigger. MySQL deletes one item first.

**Cause.** The parent is a constant table in MySQL.

**Fix.** Partly open. A constant parent that follows its child in the text is not interleaved, as in 443ddc7. For a parent that comes first, no fix was attempted.

**Test.** joined_cascades.txt in internal/sql/engine/testdata, and test/repro/open/answers/remaining_query_differences.py.

**Cost.** None measured; no format changes.
