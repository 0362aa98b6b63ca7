# The checked takeover does not finish on two cores

Found by [the check on separate machines](check-on-separate-machines.md), which was then repeated with more cores.

`checktakeover` ran again on one busy host, against MySQL 8.4, at a requested 2,500 tx/s. Each of five nodes had 512 MiB and two cores, which other work shared. Phases were shortened, snapshots were taken every 30 s, and a run was ended when the source had 7 GB. So these runs are smaller than the first.

| Database | Index DDL every 2 s | Result |
|---|---|---|
| 1 GB | Yes | Ended during the load |
| 400 MB | Yes | Not caught up after 100 s |
| 200 MB | Yes | The lag grew from 13,000 to 83,000 transactions in five minutes, at about 800 tx/s. |
| 200 MB | No | Caught up in 21 s at about 2,300 tx/s. Cutover, rollback and second cutover showed no violation. |

The host was half as busy during the last run. Still, `recurring_index_builds_outpace_stream.py` showed the same with index DDL alone.

**Cause.** The stream applies nothing during a build, and built an index even if the source had dropped it since. The [limit on a build](bug-index-build-outlasts-retention.md) keeps the stream's position, but acts only after half of the retention.

**Fix.** During a build, a second binlog connection reads ahead for the table's next statement (`stream/ddl_lookahead.go`). If planning both gives the original definition, the build is cancelled and both GTIDs commit without the index (`stream/skipped_index.go`).
A record between the two lets a new leader skip the second. A build thus lasts no longer than its index does on the source. The stream's own queue could not serve for this, because it is bounded by bytes of rows.

Three cases need care between the statements. A source that loses the second one has the table copied again. A verification against a replica's snapshot is retried. A leader of an earlier release refuses the `DROP INDEX`, and so copies the table again.

**What failed.** At first the table also kept its version. A comparison that had read the source's definition with the index then recorded a lasting difference.

**Test.** `TestIndexThatTheSourceHasDroppedIsNotBuilt` replaces the script, which passes but depends on the host's speed. The check on separate machines was not repeated.

**Cost.** During a build of over 20 ms, the source sends its binlog twice, up to the table's next statement and for one more second.

**Remaining.** Recurring rewrites (`test/repro/open/progress/recurring_rewrites_outpace_stream.py`), and indexes with other DDL on their table before their `DROP`. Two rewrites cannot be skipped as a pair, because a conversion can change values.
Copying such a table again instead does not converge either, since each further rewrite restarts the copy.
