# `promote` in an unfinished rollback did not ask for consent

**Found by** an independent model's test (`promote_in_rollback_needs_no_consent_to_loss.py`).

**Showed.** The cluster stopped just after it had unfenced the source, which then took writes and was lost. `promote` succeeded without `--accept-data-loss`.

**Cause.** The check that the leader has watched the source ran only while the cluster followed it.

**Fix.** Unless the fence is known to have held, the leader must have reached the source in the running attempt. That covers a restored rollback too, unless its fenced source responds and has no further transaction.

**Test.** The script. **Cost.** None.
