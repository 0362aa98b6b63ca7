# Standby commands succeed where they must refuse

This also covers `switchover_before_finish_makes_two_sides_writable` and `promote_leaves_former_primary_read_only`.

**Found by** an independent model's test.

| Symptom | Cause | Fix |
|---|---|---|
| A restore with `--tables` was a healthy standby | Its GTID set covers rows that it lacks | The restore leaves the record `partial_restore`. `standby start` then refuses if the primary has a table that the cluster lacks |
| After a switchover, a rollback of the former primary made MySQL writable too | Only `standby start` checked the primary's migration | Every cutover from a cluster checks it, before the fence |
| `promote` and `cutover` succeeded on a read-only cluster | Both returned the result of an earlier, finished migration | They fail, and name the statement that opens the cluster |
| `standby start` succeeded for a paused or stopped standby | It compared only the URL | It reports that state |

The record alone cannot decide: it stays in a partial restore that became a primary, and in that one's standbys. The list of tables alone cannot either, because the primary may have created a table since the backup.

**Cost.** None. **Tests.** The three scripts.
