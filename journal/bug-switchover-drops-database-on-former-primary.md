# A former primary replays what the new one committed before it led

This also covers `switchover_restores_dropped_account`, `switchover_after_recopy_leaves_no_standby` and `old_standby_gtid_breaks_switchover`.

**Found by** an independent model's test.

**Symptom.** A standby had a trial import, which was dropped. After a switchover, the former primary replayed that, including `DROP DATABASE`, on the real data.
Other own GTIDs of the standby restored a dropped account, or stopped the former primary with error 1236.

**Cause.** The reverse stream to MySQL skips the cluster's GTIDs from before the cutover. A standby had no such set.

**Fix.**

- A cutover or promotion records `SupersededGTIDSet`, with the gap marker of its own commit. The `standby_relation` operation reports it.
- Before each connection to a cluster, the stream commits that set as applied, if it has the final set of that cutover. So a second standby that is redirected skips it too.
- A standby rejects account statements with error 1290, except on reserved accounts.
- `standby switchover` waits up to 10 s for the former primary to catch up, and fails if its stream stops.

**What failed.** Executed minus final was not enough after a recopy: the cutover's own commit then logs the marker, whose number has to be predicted.
The set is not recorded for a partial migration, or for a promotion during a rollback. There the cluster's own transactions are real writes that a follower needs.

**Limits.** A cluster whose cutover ran on an earlier release has no such set. [A later test](bug-follower-replays-trial-import-of-new-primary.md) found three more cases.

**Cost.** One query for each connection of the stream. Accounts of a standby can be changed only on its primary. **Tests.** The four scripts.
