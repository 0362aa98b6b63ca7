# An index build cost the stream its position

Found by an independent model's test.

The stream waited for the build without a limit, and the source purged its binlog.

`runBuild` now cancels a build half of the retention after the source's commit, by the source's clock, so a leader change does not extend it. The table is then copied again, [without stopping the stream](bug-single-snapshot-outlasts-retention.md). The limit is at most 6 hours, so a series of builds cannot increase the lag without bound.

**Rejected.** A spool of the whole binlog would be lost with its leader. **Cost.** The table is unreadable during its copy, and the cancelled work is wasted.

**Test.** `test/repro/regression/index_build_outlasts_retention.py`.
