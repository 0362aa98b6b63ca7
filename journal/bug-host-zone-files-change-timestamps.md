# Nodes used the zone files of their hosts

**Found by** an independent model's test (`host_zone_files_change_timestamps.py`, `zone_file_update_breaks_unique_index.py`).

**Showed.** A session read another `TIMESTAMP` than it wrote, and a unique index on `CONVERT_TZ` admitted a duplicate after a package update.

**Cause.** `time.LoadLocation` uses `time/tzdata` only if the host has no zone file.

**Fix.** The binary embeds release 2025c of the IANA database, and parses only that. `TestTimeZoneRulesArePinned` has its digest. Indexes on `CONVERT_TZ` with a named zone are checked after the upgrade.

**Siblings.** No other product code calls `LoadLocation`.

**Cost.** 400 KB in the repository, and none in the binary. New rules of a government now need a release.
