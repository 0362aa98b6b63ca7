# A follower still replayed the trial import of its new primary

**Found by** an independent model's test of [the first fix](bug-switchover-drops-database-on-former-primary.md).

**Symptom.** A second standby, or the former primary, executed the new primary's old `DROP DATABASE` on the real data.

| Cause | Fix |
|---|---|
| It was redirected before the promotion, when no superseded set exists yet. | It waits while that cluster follows a source and has such transactions, unless it is a copy of that cluster. |
| Its account lacked `SUPER`, and the refused query counted as an empty set. | `REPLICATION SLAVE` permits that one admin operation. It shows only UUIDs and GTID sets. |
| A partial migration recorded no set, because clients write to other databases meanwhile. | `migrate start` records the cluster's own transactions. It has no table then, so all are superseded. |

**After a cutover with `96ea947`.** That cluster has no set, and neither has a partial migration that it has started. It reports the start of its migration instead, at which it had no table. A follower without any of its transactions reads its binlog up to that time, and skips those.
This relies on the leaders' clocks differing by less than the duration of the migration. The comparison that follows each change of the source would find a skipped write.

**Limit.** Both clusters must be upgraded.

**Tests.** `follower_replays_trial_import_of_new_primary.py` and `follower_replays_trial_import_before_upgrade.py`. **Cost.** One more read of that part of the binlog.
