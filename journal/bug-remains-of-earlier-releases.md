# What earlier releases and separate clusters leave open (K27 to K29, K56, K59)

**Found by** an independent model's reading of the documented limits. No code changed, for these reasons.

| Id | Case | Why it stays |
|---|---|---|
| K27 | A member of the earlier release searches an index on a changed expression | The upgraded leader's key is MySQL's value. The old member omits a row either because that key does not match, as in MySQL, or because its own function does not, as in its own scan. Only the old program is wrong. An upgraded leader writes no table with such a unique index before its check. Making all writes wait would stop them for the whole upgrade. |
| K28 | `STORED` columns keep the earlier release's values | They are acknowledged data, which replicas, standbys and archives have too. An unlogged rewrite would make those differ, and a logged one needs the writer's settings, which no row has. An `UPDATE` of the row computes the value again. |
| K29 | Marks and conversions after an upgrade from `637b8e9` | The records lack the cutover's time and the source's exact version, and the source may be gone. [Each derivation](definitions-of-earlier-releases.md) that the data allows is made. |
| K56 | Backups and archives have account hashes | The source's password is [sealed](bug-backup-reveals-source-password.md), because it can be entered again. Sealing the accounts with the node's password would lose them with that password, and the archived binlog has the same hashes. `--encryption-key-file` covers both. |
| K59 | `root` after a restore, and on a standby | A restore from an archive has [the password of its target](bug-archive-restores-replaced-root-password.md). A single backup has its own state. A standby's `root` is its own account: a replicated change would lock out the commands and monitoring of its site. |

K28 was then attempted: the rebuild after an upgrade also recomputed `STORED` columns. That corrected the primary, but its standby kept the old value, and the next delete of that row blocked the table there with
"column `is_lower` differs from the before image". A MySQL replica would keep it too. The attempt was undone. A logged rewrite was not tried, because it would send consumers of the binlog changes that no client has made.

The others are arguments, not attempts. `upgrade_keeps_stored_value_of_earlier_release.py` shows K28, and `standby_keeps_replaced_root_password.py` shows K59.
