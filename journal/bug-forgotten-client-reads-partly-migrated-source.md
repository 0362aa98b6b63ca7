# A forgotten client read stale rows from a partly migrated source (K32)

**Found by** a review of the known limits.

**Cause.** `finish` sets `offline_mode` only if the source has no other data, because that mode covers the whole server.

**Fix.** It otherwise locks, without a binlog event, the accounts whose only privileges are on completely migrated databases, and ends their sessions.
An account with a pattern in its grants, a global privilege, a role or a proxy is left alone, because it may serve the other data. So is any account after `--keep-source-readable`.

**Still open.** Those accounts read stale rows. Only dropping or renaming the old tables would stop them, and they are the operator's last copy.

**Test.** `TestFinishLocksTheStaleReadersOfASourceThatStaysReadable`. **Cost.** A locked account needs the printed statement before it can read the old databases.
