# Expression indexes during an upgrade

**Problem.** During a rolling upgrade, and before a cutover, a search used keys that the earlier release had computed, and missed rows.
[An earlier attempt](bugs-upgrades.md#rolling-upgrade-admits-duplicate-key) assumed that a fix must avoid every expression index. It measured 313 ms instead of 0.6 ms for a lookup, and stopped.

**Options.**

| Option | Result |
|---|---|
| Avoid every expression index | Slows every application that has one, in every upgrade |
| Scan the table, and use the index if no key differs | Wrong: the earlier release can lead again and write other keys |
| List the changed functions by name | `IF` changed, so the common `UNIQUE ((IF(deleted_at IS NULL, email, NULL)))` would stop writes |
| List them by name and operand types | Chosen. Only `IF` with a JSON condition is affected. |

**Design.** `functionChanges` in `sql/engine` is matched against the bound expression. Until the leader has checked an affected table, plans ignore its affected
indexes and compute its affected virtual columns. Writes wait if such an index is unique. The check starts when every member is upgraded. Other tables are not scanned.
The changes before 637b8e9 are not listed, so every expression counts as changed for data of those releases.

**Siblings found.**
- A write deletes a functional index's entry by computing its key. It therefore left the other release's entry behind, and the check only looked for missing entries. It now also counts them.
- A rebuild that found a duplicate marked the table as checked, so searches stayed wrong. The index now stays unused until it is dropped.
- A point read returned the stored value of an indexed virtual column. It is now computed.
- A snapshot from before the rebuild still has the old index. Its plans keep avoiding that index. This case has no test.

**Wrong guesses.** A row `IN` and a searched `CASE` changed too, but cannot affect a key. DDL rejects the first, and stores the conditions of the second as `0 <> x`.

**Cost and limits.** Searches of an affected index scan the table until the check ends. A member of 637b8e9 still gives its own results, and can miss a key of an upgraded leader.
A table with a stored value that depends on its writer's settings is still not rebuilt. `STORED` columns keep their values.

**Tests.** `internal/sql/engine/upgrade_test.go`, and `search_uses_stale_key_after_upgrade.py` and `upgrade_admits_duplicate_key.py` on 637b8e9.
