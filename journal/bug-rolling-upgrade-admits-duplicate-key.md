# A rolling upgrade admitted a duplicate key

Found by an independent model's test (`rolling_upgrade_admits_duplicate_key.py`).

**Symptom.** An upgraded leader inserted a row that equalled an earlier release's under a unique virtual column. The later rebuild then failed, and searches missed the old row for good.

**Cause.** [The check of computed keys](bug-stale-index-values-before-rebuild.md) began only once every member was upgraded, but the leader already computed the new values.

**Fix.** An upgraded leader scans the tables with such a unique index at once, and their writes wait for it. A table with outdated keys accepts no write until its rebuild. The result lasts for that leader's term, and saves the later scan if the term outlasts the upgrade.

**Rejected.** An early rebuild: a member of the earlier release may lead again, and would then miss the new keys.

**Limits.** That member can still miss a key that an upgraded leader wrote with another value. Searches do not wait during the upgrade or before a cutover (`test/repro/open/answers/search_uses_stale_key_in_rolling_upgrade.py`), because they would stop for as long as a member is down.

**Why searches stay open.** The members of the earlier release give its answer whatever an upgraded node does, and their leader keeps writing its keys, so no scan can clear a table. An upgraded node could only avoid every index on an expression. With `IGNORE INDEX`, a lookup among 524,288 rows took 313 ms instead of 0.6 ms. That would stop applications in every rolling upgrade, also those with no changed key, so it was not built.

**Test.** `test/repro/regression/rolling_upgrade_admits_duplicate_key.py`.

**Cost.** During the upgrade, writes to those tables wait for one scan after each election of an upgraded node.
