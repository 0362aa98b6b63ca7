# Checking the fixes of the stream and of founding

These trials used real processes, and MySQL 8.4, 8.0.21 and 5.7.20. Their author had not written the fixes.

## Trials

| Trial | Count | Result |
|---|---|---|
| One kind of transaction, then a reconnect and a comparison of all rows: compression, XA, savepoints, statement format, `CREATE TABLE ... SELECT`, emojis, swe7. Restarts in between; then a failover, a purge and a cutover. | 62, 61 and 54 kinds on the three versions | One stop, in the mode `ANSI` |
| Random index DDL while paused, read back with `stream-connections=8` | 160 tables, 721 statements | Two extra indexes |
| Binlog connections killed under load | 20 for each version | On 5.7, 19 comparisons of all tables |
| Rolling upgrade from 637b8e9 under keyless updates, before or after a cutover; then a rollback and a second cutover | 4 runs on 8.4 and 5.7, 1,374 transactions | Equal rows |
| A replica of the source, and a copy of the cluster, after a discard and two recopies | 4 replicas | Only the one that lacked a transaction was rejected. |
| Old, empty and moved disks on a minority, partitioned with the lagging nodes, beside reboots, expired witnesses and `init` | 107 rounds on 3, 4 and 5 nodes; 9,565 writes, 9,770 reads | No loss, stale read or second cluster |
| Concurrent `init` with a kill of the founder | 3 | One cluster each |
| Growth from one node, rolling and full restarts, restore, `cluster up` with a deleted directory | Once each, with witnesses aged by 5 minutes | Two clusters after a restore |

The first run on three nodes stalled in its third round. The script had emptied a second disk before the first was a voter again, which exceeds a minority. It then waited for every role.

## Fixed

| Fault | Fix | Cost |
|---|---|---|
| MySQL 5.7 sends a heartbeat for each event that it skips. After 240, the last applied transaction counted as purged. Each reconnect then compared all tables. | The search is bounded by time. | A cutover behind a file of 78 MB took 0.3 s. |
| A resumed memory image that had purged its transactions passed a cutover with other rows. | The record has the name and creation time of the binlog file. | An idle source without the last transaction is compared again after each rotation. |
| In the mode `ANSI`, MySQL logs `CREATE TABLE ... SELECT` without table options, so the character set was wrong. 8.0.21 also omits `START TRANSACTION`, which stopped the stream. | The table is copied again. | One recopy |
| After a restart of the source in another time zone, earlier DDL converted values in the new zone. Zones were also cached across restarts. | A record has `system_time_zone`. DDL from before a change causes a recopy. | One query for each restart |
| Two assumptions about an implicit index explained a table, but not its copy by `CREATE TABLE ... LIKE`. | That case causes a recopy. | One recopy |
| A table with an unquoted swe7 name such as `a{b` was missing. | The stream quotes such names. | None |
| swe7 letters were read as ASCII in conversions and in a client's literals. | The shortcuts for ASCII exclude swe7. | Comparing a swe7 column with `'{'` fails, where MySQL compares with `'?'`. |
| `promote` discarded prepared XA transactions silently, and needed no consent after the source had rejected the leader's logins. | Both need `--accept-data-loss`. Each promotion prints when the source was last read. | None |
| A restored directory moved before its first start. Its witness never aged, so the first machine later served alone. | That witness expires as others do. | After 40 s, a restored node waits for a majority of its peers or for `--trust-disk`. |

**Wrong guesses.** The first time zone fix copied a table after every restart; an existing test showed that false alarm.
The first fix of unquoted swe7 names converted them, but MySQL keeps their bytes. A disk from before a noticed purge was expected to pass, but the check for a reset binlog stops it.

## Remaining

- The binlog lacks a session's `div_precision_increment` and `default_storage_engine`. A wrong stored value is served until a recopy, and blocks the cutover. A wrong engine name blocks nothing. See `streamed_ddl_lacks_session_settings.py`.
- Two system zones with one abbreviation, and reloaded zone tables, are found only by the comparison.
- A leader cannot tell a partition from a dead source. `promote --external-fence` then succeeds, and prints the length of the silence.
- Two copies of a restored directory that both start within 40 s of the restore act as two restores.
- A standalone node that gets a peer address after a stop of over 40 s needs `--trust-disk`.

## Changed tests

| Test | Verdict |
|---|---|
| Promotion tests with `--accept-data-loss`, or a wait for the comparison | As strict: their assertions on rows are unchanged. |
| `TestSourceThatReturnsFromACopyOfItsDiskStopsStream` | Stricter, but its binlog was too short to show the heartbeat fault. It now has 100 more transactions. |
| The two deleted tests of the old reboot rule; `waitUntilWhole` | Stricter: their replacements allow no operator. |
| `TestPlantedOldDiskVotes` | As strict: it still requires the checker to find the loss. |
| `old_disk_of_rebooted_founder_never_rejoins.py`, `TestLastMembershipChangeSurvivesAPowerLoss/removal`, `TestFounderThatLedInAPartitionStopsAndNeverRejoinsWithItsData` | The same assertions, in the modes that can still reach the state. A new test covers the default. |
| `stale_witness_from_before_upgrade.py` | The same assertion. It no longer covers a rolling upgrade from 443ddc7. |
