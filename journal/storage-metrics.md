# Storage metrics

No metric showed whether slow statements came from the disk, a cold cache or compactions that were behind.

- The `transload_storage_*` metrics are Pebble's own counters, read at each scrape. They add no work to a statement. Some restart when a snapshot replaces the database, which `rate` handles.
- `transload_raft_log_sync_duration_seconds` times the one sync that a commit waits for. Timing every sync in the file system wrapper was rejected,
  because the syncs of large compaction outputs would share its histogram.
- The row cache has no hit counter. A shared one would be written by every point read, and that cost has not been measured.

A test requires a node to export every metric that `deploy/grafana-dashboard.json` names. The dashboard has not been opened in Grafana.
