# A REVOKE of a column in another letter case stopped the old source

**Found by** an independent model's test (`column_revoke_in_other_case_needs_new_account.py`).

**Showed.** The old source rejected the statement and kept the privilege. A rollback was refused until the account was created again.

**Cause.** MySQL 5.7 and 8.4 find a stored column grant only in the letter case of its `GRANT`, and otherwise give error 1147. The cluster ignores the case, and its `SHOW GRANTS` prints lower case.

**Fix.** An account keeps the spelling of each column's first `GRANT`, and later statements are logged with it. That also serves other MySQL replicas.
Refusing as MySQL does was rejected, because a statement copied from the cluster's `SHOW GRANTS` would fail. One statement on accounts with different spellings of a column gets error 1235.

**Limit.** A grant that an earlier release has stored has no spelling, so statements on it are logged as written.

**Test.** The script. **Cost.** An optional field in the accounts' record, which an earlier release drops.
