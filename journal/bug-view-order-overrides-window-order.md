# View order overrides window order

Found by an independent model's test (`view_order_overrides_window_order.py`).

**Symptom.** Trigger: a window with ORDER BY over a sorted TEMPTABLE view or UNION, or with DISTINCT, and LIMIT. Result: the first row of the view.

**Cause.** An earlier fix introduced it. normalize (planner/normalize.go) sorts above every Window for which extractViewOrder finds keys.

**Fix.** The view's order is not applied in those cases.

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.
