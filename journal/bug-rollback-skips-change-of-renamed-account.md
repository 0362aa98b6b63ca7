# A rollback skipped a rejected ALTER USER of an account that was later renamed

- **Found by:** A review of the [skip of account statements](bug-account-statement-stops-reverse-stream.md).
- **Symptom:** The rollback succeeded, and the source's account lacked its `PASSWORD EXPIRE INTERVAL`.
- **Cause:** The comparison of accounts ignores most options, so an `ALTER USER` is skipped only if none of its accounts exists. That check used the names in the statement.
- **Fix:** The check follows each later `RENAME USER` in the cluster's binlog.
- **Test:** `rollback_skips_change_of_renamed_account.py`.
- **Cost:** The rollback is refused until the cause is removed on the source, or the account is dropped on the cluster.
