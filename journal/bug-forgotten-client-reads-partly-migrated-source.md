# A forgotten client read stale rows from a partly migrated source (K32)

**Found by** a review of the known limits.

**Cause.** `finish` sets `offline_mode` only if the source has no other data, because that mode covers the whole server.

**Fix.** It otherwise locks, without a binlog event, the accounts whose only privileges are on completely migrated databases, and ends their sessions.
An account with a pattern in its grants, a global privilege, a role or a proxy is left alone, because it may serve the other data. So is any account after `--keep-source-readable`.

**Accounts with other data** (`mixed_account_reads_stale_rows_after_finish.py`). `finish` revokes `SELECT` from those accounts and from roles, where a grant covers only migrated tables, and prints the statements that undo that.
It then ends the sessions whose default database is migrated, because those keep their privileges on it. Grants on columns are revoked too (`column_reader_gets_stale_rows_after_finish.py`).

**Still open** (`global_reader_gets_stale_rows_after_finish.py`). A global `SELECT`, or a grant that also covers other data reads stale rows. Only dropping or renaming the old tables would stop them, and they are the operator's last copy.

**A failed attempt** for a global `SELECT`. A build turned `partial_revokes` on at `finish`, and revoked the migrated databases from those accounts. The script passed, but the source's other data was harmed twice.
`mysqldump --all-databases` of a backup account failed with error 1142, and an account with a grant on `my\_other` lost that database, because the setting ends patterns in grants. It was undone.

**Test.** `TestFinishLocksTheStaleReadersOfASourceThatStaysReadable`. **Cost.** A locked account needs the printed statement before it can read the old databases.
