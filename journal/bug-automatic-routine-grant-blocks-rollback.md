# An automatic routine grant blocked the rollback

Found by an independent model's test (`automatic_routine_grant_blocks_rollback.py`).

**Symptom.** Revoking a grant that only the cluster had made stopped the old source with 1403.

**Cause.** An earlier fix introduced it: the automatic grant ignored the privileges that the creator had through a wider account.

**Fix.** The session's own privileges decide. A routine's REVOKE is also logged with `IF EXISTS` for MySQL 8.0.30 and later, because a replica grants to the definer instead of the creator.

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.
