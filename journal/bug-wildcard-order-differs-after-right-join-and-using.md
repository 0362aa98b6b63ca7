# * had another order below USING

**Found by** an independent model's test (`wildcard_order_differs_after_right_join_and_using.py`).

**Cause.** In an operand of `USING` or `NATURAL`, MySQL lists the right columns of a `RIGHT JOIN` first.

**Fix.** The binder does the same. Nine shapes of joins were probed on MySQL 8.4.

**Tests.** The script. **Cost.** None.
