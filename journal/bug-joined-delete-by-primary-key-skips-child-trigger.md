# A joined DELETE by primary key skips a child's trigger

Found by an independent model's test (`joined_delete_by_primary_key_skips_child_trigger.py`).

**Symptom.** `DELETE i, o ... WHERE o.id = 1` removed the item by a cascade, without its trigger. MySQL deletes one item first.

**Cause.** The parent is a constant table in MySQL.

**Fix.** Constant tables and the next one are [immediate targets](bug-joined-delete-order-differs.md).

**Test.** joined_cascades.txt and joined_deletion_order.txt in internal/sql/engine/testdata.

**Cost.** None measured; no format changes.
