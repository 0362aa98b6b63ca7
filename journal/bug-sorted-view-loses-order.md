# A sorted view lost its order

Found by an independent model's test (`sorted_view_loses_order.py`).

**Symptom.** Under `IN (subquery)` or a window, LIMIT returned other rows.

**Cause.** The sort stayed below the semi join or window.

**Fix.** The order of a view that MySQL merges is applied above them.

**Test.** view_order.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** One more sort after a window over such a view.
