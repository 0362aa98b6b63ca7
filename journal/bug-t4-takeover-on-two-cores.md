# The checked takeover does not finish on two cores

Found by [the check on separate machines](check-on-separate-machines.md), which was then repeated with more cores. **It is still open.**

`checktakeover` ran again on one busy host, against MySQL 8.4, at a requested 2,500 tx/s. Each of five nodes had 512 MiB and two cores, which other work shared. Phases were shortened, snapshots were taken every 30 s, and a run was ended when the source had 7 GB. So these runs are smaller than the first.

| Database | Index DDL every 2 s | Result |
|---|---|---|
| 1 GB | Yes | Ended during the load |
| 400 MB | Yes | Not caught up after 100 s |
| 200 MB | Yes | The lag grew from 13,000 to 83,000 transactions in five minutes, at about 800 tx/s. |
| 200 MB | No | Caught up in 21 s at about 2,300 tx/s. Cutover, rollback and second cutover showed no violation. |

The host was half as busy during the last run. Still, `test/repro/open/progress/recurring_index_builds_outpace_stream.py` shows the same with index DDL alone.

**Cause.** The stream applies nothing during a build, and builds an index even if the source has dropped it since. The [limit on a build](bug-index-build-outlasts-retention.md) keeps the stream's position, but acts only after half of the retention.

**Not attempted.** A fix must build beside the stream, or read ahead for the `DROP INDEX`. Either changes the rule that a schema change commits with its GTID. Until then, pause such DDL before the cutover.
