# Drizzle's relations lost their order

Found by an independent model's test (`drizzle_relation_order_is_dropped.py`).

**Symptom.** "The latest two" returned the oldest.

**Cause.** An unread window was removed with its sort, on which that ORM relies.

**Fix.** The sort of the last window stays.

**Test.** view_order.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** A sort for an unread ordered window.
