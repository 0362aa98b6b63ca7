# A filtered dump passed the cutover

**Found by** an independent model's test.

**Symptom.** A dump made with `--where` and `--skip-comments` loaded, and the cutover succeeded without the filtered rows.

**Cause.** Nothing in such a dump shows the filter. More generally, loaded and recopied rows counted as equal without a comparison, so any fault of a copy reached the cutover.

**Fix.** A table's check record now says whether a scan has found its rows equal since the copy. Until then the table is pending: the leader scans it in the background, and the cutover waits for that before its freeze. The scan saves its key ranges about once a second, under the table's revision, so a timeout or a new leader continues it. A `verify` of the source suspends the background scan and counts in its place. Records of earlier releases lack the mark, so their tables are scanned once.

**Siblings.** The rule also covers recopies, tables that the stream creates, and a drifted `--load-from` replica, whose `verify` does not count. It does not cover a divergence after the scan, or `promote`, whose source is gone.

**Rejected without a trial.** Scanning only when a cutover asks would detect more, but puts hours of work into the maintenance window. Repeating the scan before each cutover has the same cost.

**Test.** `test/repro/regression/dump_with_where_and_no_comments_loads.py`, `TestCutoverComparesLoadedAndRecopiedTables`, `TestComparisonKeepsItsProgressAcrossTimeoutAndFailover`.

**Cost.** Without `verify`, the source is scanned once more, under one snapshot and within `--max-rate`. A cutover directly after a large load fails at its timeout until the scan has ended. A table that is created or recopied during the freeze is scanned in it.
