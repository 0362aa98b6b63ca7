# The stored-format plan

**Problem.** About 30 checks in 21 files selected among entry versions 1 to 8. Four compared with the newest version, so a ninth would have turned them
false in the next rolling upgrade. CI built four old releases. More formats are about to be added.

## Rules

1. Stored data of every release opens. Decoders and the apply rules of old entries stay.
2. A rolling upgrade starts from `logentry.MinimumFormatVersion`, which is that of the previous release. An earlier cluster upgrades through it, or stops all nodes.
3. Each release adds at most one version. Whatever an earlier member would misread, drop or apply differently is a named `logentry.Feature` of that version.
   No condition compares with the newest version. A released version gains no feature.
4. The leader asks `SupportsFeature`, and writes its decision into the entry. Apply never asks, because members learn of an upgrade at different times.
5. An entry has the highest version that all members support. A node of an earlier release stops at it.
6. An earlier leader drops a JSON field that it does not know when it rewrites a record or the configuration. So a field needs a feature unless its loss is harmless.
   A new record under its own name survives, but that leader does not act on it.
7. Each release adds a fixture to `test/formats`. A changed SQL function is [listed](expression-indexes-in-upgrades.md).

## Options

| Option | Result |
|---|---|
| Keep every gate | Each new format multiplies the mixes to test |
| Give each entry the oldest version that expresses it, as before | Needs a classifier that knows every field. It allowed no downgrade either, since version 6 followed each upgrade. |
| Always write the newest version | Stops the 637b8e9 members during the upgrade |
| Raise the peer protocol's version to reject old peers | Also rejects 637b8e9, which requires version 1 |

The handshake of 637b8e9 has no release number; only its reports do. A peer without a number may therefore open the control link. Its Raft messages are
dropped until a report or the configuration shows version 8. After a lower report, its other handshakes are rejected. `TestPeerIsRejectedUntilItReportsASupportedVersion` checks this.

## Version 9

`internal/store/logentry/feature.go` is the authoritative list of features.

| Change | Beside a member of 637b8e9 |
|---|---|
| Record `functions_version` has the value 2 | Waits for `FeatureFunctionsVersion2`, because 637b8e9 compares it for equality |
| Row IDs in the binlog events of updates and deletes | Waits for `FeatureAllRowIDs`, because all members must derive the same bytes |
| `latin1_german2_ci` and the `mysql500` collations in the catalog | `FeatureOwnCollations` |
| Ordered workers on a MySQL 5.7 old source | `FeatureOrderedMySQL57Workers` |
| Records `migration/missing_gtids`, `migration/differing/`, `migration/named_lock_fence`, `binlog_early_change`; the setting `transload_mysql_version` | Kept and ignored |
| New fields in the migration's records, such as `lost_gtid_set`, `cutover_settings` and `digest` | Dropped if it leads and rewrites the record. The manual excludes `migrate` commands during an upgrade. |
| Witness record kinds 2 and 3 | Local to a machine. It reads them as no witness. |

## Zones and non-voters, in version 10

| Change | Beside an earlier member |
|---|---|
| `zone` in `membership.Member` | May be dropped. Each node publishes it again once `FeatureZones` holds. |
| `preferred_zones` in the configuration | Rejected until `FeatureZones` |
| `never_votes` in `membership.Member` | Rejected until `FeatureNonVoters`: an earlier leader would drop the field and promote the member |

## Planned

These are designs, and none is built. Each takes the next version that is unreleased when it lands.

| Need | Format | Until every member supports it |
|---|---|---|
| Equal binlog coordinates | Built: the leader [logs a rotation](binlog-coordinates.md) for a rebuilt node. | Files rotate by today's rule |
| Archive setting | A record `archive/setting` (URL, schedule, retention; no credentials), and `archive/progress` (last shipped GTID, last backup). Binlog retention on every member reads the second. | `archive enable` is rejected: an earlier member would purge unshipped files |
| Archive objects | A manifest with its own version and the cluster's ID. Object names contain the leader's term. An encrypted backup raises the version of the backup manifest. | Independent of the members |

Reports grow only at their end, and earlier releases ignore the additions. Health measurements therefore need no feature.

## Fixtures instead of old binaries

The scripts that ran releases before 637b8e9 now open their data from `test/repro/testdata`. A migration's fixture has a dump of its source, with the GTIDs,
persisted variables and replication channel. The ten fixtures take 150 KB. The witness script cannot have one, because a witness ends at a reboot.
It removes the incarnations from directories of 637b8e9 instead, and loses its write if `numberUpgradedDirectory` is disabled.

**Cost.** No rolling upgrade from before 637b8e9. The fixture scripts share three fixed ports, and so run one at a time.

## The minimum becomes 11

**Problem.** Three releases had left 16 features, whose conditions every change of the commit path, the archive and the migration had to respect.
Only 89daf07a needs a rolling upgrade.

**Deleted:** the 16 constants with their conditions, eight conditions on `HasAppliedVersion11` that only the leader evaluated, the heartbeats of forwarded sessions,
and the admission of peers whose handshake has no version. That is 60 files, with 427 lines removed and 93 added. A peer before 89daf07a is now rejected in the handshake of every service.
Release a400a097 has the same entry format as 89daf07a, so the handshake's functions version rejects it, and the separate wait for that version is gone.

| Kept | Why |
|---|---|
| `HasAppliedVersion11` in the binlog writer | Every member must derive the same bytes from an old entry that it applies again |
| The version test in `ExcludesVoterAt` | An old disk can hold a configuration from a mixed cluster |
| Error texts as codes of read locks, and an unused field of the report | 89daf07a sends and reads them |
| Ignoring empty messages on a link | 89daf07a sends heartbeats while it does not know a member's version |
| Reading a primary of 96ea947 | It shares its code with the replay of that release's binlog |

Of the 36 scripts that ran 637b8e9 or 96ea947:

| Scripts | Now |
|---|---|
| 28 | Open 32 fixtures. Those that upgraded three nodes one by one open a single node. |
| 5 | Run 89daf07a. `stale_witness_from_before_upgrade` removes from its directories what the earlier release did not store. |
| `trusted_move_from_earlier_release` | Removes `has_expiring_witness` from a current directory, because a witness cannot be stored |
| `upsert_reads_stale_virtual_value` | Is `TestUpsertDoesNotReadAStaleVirtualValue`. It needs a rebuild that has not started, which only an old member could delay. |
| `hidden_default_in_rolling_upgrade` | Deleted with its gate |

Four Go tests went with their gates: `TestZonesAndNonVotersWaitForTheUpgrade`, `TestCollationThatAnOldMemberLacksIsRejected`, `TestKeyCheckWaitsForAMemberWithTheSameEntryFormat`, and
`TestPeerIsRejectedUntilItReportsASupportedVersion`, which `TestPeerOfAnUnsupportedReleaseIsRejected` replaces.
Two tests of gates now check that the work continues beside a member of 89daf07a: `TestArchiveContinuesThroughARollingUpgrade` and `TestStatementContinuesAcrossALeaderOfThePreviousRelease`.
The tests of unfinished migrations in `test/formats` start from 89daf07a, so `upgrade_continues_earlier_migration.py` keeps a load and a reverse stream of 637b8e9.

With `numberUpgradedDirectory` and `mayHavePermanentWatermark` disabled, the two witness scripts lose their write, as they did with the old binary.

**A wrong guess.** A single node opens its data under another peer address, so fixtures seemed to need no fixed ports. But it polls its stored address, and waits while a node of
another cluster answers there. New fixtures therefore store ports that no test reserves. Those with a source, and the earlier ones, keep the fixed ports.
