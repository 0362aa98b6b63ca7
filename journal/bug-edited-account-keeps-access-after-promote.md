# Copied accounts outlived their revocation on the source

- **Found by:** An independent model's test.
- **Symptom:** An account kept its access after a direct edit of the grant tables, after it became unsupported and was excluded, and after `migrate abort --discard`.
- **Cause:** Only a cutover read the accounts again. It kept the old copy of an unsupported account, and a discard touched no account.
- **Fix:** The stream marks the accounts as stale in the commit of `FLUSH PRIVILEGES` or of a statement that it cannot apply. The leader reads them again, waits until the stream has passed that read, and commits them unless an account statement came in between. `promote` needs `--accept-differences` while the mark exists. A copy drops an account that is no longer supported, and a discard drops all copied ones.
- **Siblings:** While an account is omitted, every account statement causes a new copy, since it may make the account supported. An unlogged `FLUSH LOCAL PRIVILEGES` gives no sign, and is still left to the cutover.
- **Tests:** `edited_account_keeps_access_after_promote.py`, `excluded_account_keeps_old_password_after_cutover.py`, `discarded_migration_leaves_its_accounts.py`.
- **Cost:** One read of all accounts for each such statement. Two new records, which older members ignore.
