<a id="mixed-cluster-cascade-leaves-virtual-cell"></a>

# A cascade left a virtual cell stale for an old member

Found by an independent model's test (`mixed_cluster_cascade_leaves_virtual_cell.py`).

**Symptom.** A member of d233862 returned the earlier value.

**Cause.** Cascades computed only indexed virtual columns.

**Fix.** They compute all of them while such a member exists.

**Test.** `test/repro/regression/mixed_cluster_cascade_leaves_virtual_cell.py`.

**Cost.** None measured.

<a id="removed-old-member-blocks-new-features"></a>

# A removed member blocked new features

Found by an independent model's test.

Its late report was counted forever. Only current members count now.

**Test.** `test/repro/regression/removed_old_member_blocks_new_features.py`.

<a id="rolling-upgrade-admits-duplicate-key"></a>

# A rolling upgrade admitted a duplicate key

Found by an independent model's test (`upgrade_admits_duplicate_key.py`).

**Symptom.** An upgraded leader inserted a row that equalled an earlier release's under a unique virtual column. The later rebuild then failed, and searches missed the old row for good.

**Cause.** [The check of computed keys](bugs-upgrades.md#stale-index-values-before-rebuild) began only once every member was upgraded, but the leader already computed the new values.

**Fix.** An upgraded leader scans the tables with such a unique index at once, and their writes wait for it. A table with outdated keys accepts no write until its rebuild. The result lasts for that leader's term, and saves the later scan if the term outlasts the upgrade.

**Rejected.** An early rebuild: a member of the earlier release may lead again, and would then miss the new keys.

**Limits.** That member can still miss a key that an upgraded leader wrote with another value. Searches do not wait during the upgrade or before a cutover (`test/repro/open/answers/search_uses_stale_key_after_upgrade.py`), because they would stop for as long as a member is down.

**Why searches stay open.** The members of the earlier release give its answer whatever an upgraded node does, and their leader keeps writing its keys, so no scan can clear a table. An upgraded node could only avoid every index on an expression. With `IGNORE INDEX`, a lookup among 524,288 rows took 313 ms instead of 0.6 ms. That would stop applications in every rolling upgrade, also those with no changed key, so it was not built.

**Test.** `test/repro/regression/upgrade_admits_duplicate_key.py`.

**Cost.** During the upgrade, writes to those tables wait for one scan after each election of an upgraded node.

<a id="rolling-upgrade-from-first-release"></a>

# Reports of the first release counted as malformed

Found by an independent model's test.

Release 95ef8f9 sends five varints, and the decoder required six, so it closed the link at each heartbeat. The sixth is now optional, and defaults to format 1.

**Test.** `test/repro/regression/rolling_upgrade_from_first_release.py`.

<a id="stale-index-values-before-rebuild"></a>

# Queries used a stale index before its rebuild

Found by an independent model's test (`stale_index_values_before_rebuild.py`), which failed only when its query beat [the rebuild](bugs-upgrades.md#upgrade-keeps-stale-index-values).

**Symptom.** Right after an upgrade, a search missed a row.

**Cause.** The check ran in the background, and statements used the index meanwhile.

**Fix.** The leader records each table that it has checked. Until then, on every node, a statement waits if its plan reads such an index, or if it writes a table with a unique one. Other statements on the table run.

**Rejected.** Planning without the index costs a scan for each query instead of one in all, locks every row for a write, and cannot serve a unique check.

**Siblings.** A following cluster checks before its cutover, and a cluster without such an index records that at once, so neither waits later.

**Wrong on the first try.** Reading the column waited too, which blocked `SELECT *` by primary key (`upgrade_check_blocks_point_reads.py`). It now returns the stored value, which may be the earlier one. A transaction also waited 50 s for a rebuild that waited for its locks (`upgrade_rebuild_deadlocks_with_transaction.py`), so a holder of locks now waits 2 s.

**Limits.** While a member runs the earlier release, that release may still write its keys, so [only unique checks wait](bugs-upgrades.md#rolling-upgrade-admits-duplicate-key). Nothing waits for a stale table that follows a source, which cannot be rebuilt before the cutover.

**Tests.** `TestOnlyStatementsThatDependOnUncheckedKeysWait` in internal/sql/engine, and `test/repro/regression/upgrade_keeps_stale_index_values.py`.

**Cost.** Once, after the last node's upgrade, those statements wait for the scans of their table and the tables before it, and get 1205 after `innodb_lock_wait_timeout`.

<a id="stale-witness-from-before-upgrade"></a>

# The witness of a machine that was left before an upgrade vouched for an old disk

Found by reading, by a model that checked [the earlier argument](bugs-consensus.md#stale-witness-vouches-toward-uninformed-peer), and then shown on real processes.

A node moved under 443ddc7, and the cluster was upgraded. Started on its previous machine, the node elected a leader with a lagging peer, and an acknowledged write was lost. Both copies had a witness and incarnation 0, so even a peer that was linked to the new machine accepted the old one.

**Fix.** The first start after the upgrade takes an incarnation that falls with the clock and is below those of starts without a witness. The copy that is upgraded second has the lower one, and is refused. A rising number would have favored the old copy.

**What remains.** An old copy that starts with the old binary sends no incarnation. It is accepted, because it equals a node whose upgrade was undone.

**Cost.** An optional field in the identity file, and one sync on each node for each upgraded one.

**Test.** `test/repro/regression/stale_witness_from_before_upgrade.py`, which loses the write on afe241f.

<a id="upgrade-breaks-routines-without-automatic-grants"></a>

# Upgrade breaks routines without automatic grants

Found by an independent model's test (`upgrade_breaks_routines_without_automatic_grants.py`).

**Symptom.** Trigger: on 443ddc7, an account with CREATE ROUTINE but without EXECUTE on the database creates a procedure; the node is then upgraded. Result: error 1370 for the definer.

**Cause.** An earlier fix introduced it. a905a5a requires EXECUTE of the definer, but 443ddc7 stored no automatic grants, and the upgrade adds none.

**Fix.** CREATE ROUTINE stands for the definer's EXECUTE until that is revoked from the account, which a new optional field of the account records.

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.

<a id="upgrade-breaks-views-with-wildcards"></a>

# An upgrade broke views with SELECT *

Found by an independent model's test (`upgrade_breaks_views_with_wildcards.py`).

**Symptom.** They gave 1356.

**Cause.** The first releases stored the expansion with other generated column names.

**Fix.** In such an expansion, an unknown name that fits the earlier rule is resolved by its position.

**Test.** `test/repro/regression/upgrade_breaks_views_with_wildcards.py`.

**Cost.** None measured.

<a id="upgrade-disables-events-of-old-source"></a>

# After an upgrade, the old source's events ran at its restart

Found by a model's review of the fence for events.

**Symptom.** If 443ddc7 made the cutover, a restart of the old source ran its events and wrote to the migrated tables.

**Cause.** Only a cutover disabled them.

**Fix.** Once all members are upgraded, the leader disables each enabled event, and makes the databases read-only if one remains. `finish` does so too. A rollback also enables the events that an earlier release had not copied.

**Rejected.** An `ALTER EVENT` in the reverse stream would pass `super_read_only`, but would stop each other replica that was loaded without events.

**Test.** `test/repro/regression/upgrade_disables_events_of_old_source.py`.

**Cost.** It first turned `super_read_only` off, which [could lose writes](bugs-cutover.md#maintenance-lifts-source-fence).

<a id="upgrade-keeps-stale-index-values"></a>

# An upgrade kept index values of earlier functions

Found by an independent model's test (`upgrade_keeps_stale_index_values.py`).

**Symptom.** A search missed a row that an earlier release had stored.

**Cause.** Nothing recorded which functions had computed the keys.

**Fix.** A record holds that version. After an upgrade, the leader scans each table with such an index, and rebuilds it online if a key differs.

**Siblings and limits.** [Statements wait for that check](bugs-upgrades.md#stale-index-values-before-rebuild). A rebuild that finds a duplicate is logged and leaves the index as it is.

**Test.** `test/repro/regression/upgrade_keeps_stale_index_values.py`.

**Cost.** One scan of each such table.

<a id="upgrade-recomputes-keys-in-other-settings"></a>

# An upgrade overwrote index values of another session's zone

Found by an independent model's test of an earlier fix (`upgrade_recomputes_keys_in_other_settings.py`).

[The rebuild](bugs-upgrades.md#upgrade-keeps-stale-index-values) took each difference for a stale value. It now leaves a table alone if a differing row depends on the time zone, or the table on the division scale or week format.

**Cost.** Such a table keeps any stale values.

**Test.** `test/repro/regression/upgrade_recomputes_keys_in_other_settings.py`.

<a id="upgrade-stops-partitioned-member"></a>

# An upgrade stopped a partitioned member

Found by an independent model's test.

A leader knew a member's entry format only from a report to its own process. The configuration now records it, in a field that earlier releases ignore. A member without a record counts as the oldest release that can hold the current state. New features are therefore refused while a member that was never upgraded is down.

**Test.** `test/repro/regression/upgrade_stops_partitioned_member.py`.

<a id="upgraded-migration-lacks-events"></a>

# An upgraded migration was refused for its events

**Found by** an independent model's test.

**Symptom.** `verify` reported them as missing, which blocked cutover and rollback.

**Cause.** Releases before 4e7f83e copied no events.

**Fix.** `verify` requires them only if the record says that they were copied, at the start or by a cutover.

**Test.** `test/repro/regression/upgraded_migration_lacks_events.py`.

**Cost.** None.

<a id="upgraded-source-replays-ddl-in-new-dialect"></a>

# After an upgrade of the source, its older DDL was read as MySQL 8's

Found by an independent model's test. A table that MySQL 5.7 had created got another collation, and a CHECK that 5.7 ignores.

**Cause.** The stream took the dialect from the connection.

**Fix.** Each transaction has the version of its binlog file.

**Test.** `test/repro/regression/upgraded_source_replays_ddl_in_new_dialect.py`. **Cost.** None.
