# An excluded account was the definer of a trigger

**Found by** an independent model's test (`excluded_definer_breaks_writes_after_cutover.py`).

**Showed.** No command named the trigger, and inserts got error 1449 after the cutover.

**Cause.** The preflight did not relate definers to accounts.

**Fix.** `check`, `start` and `cutover` refuse each view, trigger, routine and event that runs as an account which is neither carried nor on the cluster, until it is excluded.

**Test.** The script. **Cost.** None.
