# Prometheus alert rules for nodes that are scraped as job "transload".
groups:
  - name: transload
    rules:
      - alert: TransloadNodeDown
        expr: up{job="transload"} == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not answer."}
      - alert: TransloadNoLeader
        expr: max(transload_is_leader) == 0
        for: 15s
        labels: {severity: critical}
        annotations: {summary: "The cluster has no leader and refuses writes."}
      - alert: TransloadNoSpareNode
        expr: transload_voters_reachable <= floor(transload_voters / 2) + 1 and transload_is_leader == 1 and transload_members > 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "One more failure loses the quorum."}
      - alert: TransloadDataCorrupt
        expr: transload_data_corrupt == 1
        labels: {severity: critical}
        annotations: {summary: "A node has found corrupt data; its log names the file. Check its disk."}
      - alert: TransloadDiskSpaceLow
        expr: transload_disk_free_bytes < 3 * transload_disk_required_bytes
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A disk is filling; enlarge it or delete data before writes are refused."}
      - alert: TransloadDiskFull
        expr: max(transload_disk_full) == 1
        labels: {severity: critical}
        annotations: {summary: "Inserts and updates are refused, and a migration pauses, until there is disk space."}
      - alert: TransloadFrequentElections
        expr: max(delta(transload_raft_term[10m])) > 5
        labels: {severity: warning}
        annotations: {summary: "Leadership changes often; check the network and the disks."}
      - alert: TransloadMigrationStopped
        expr: max(transload_migration_stopped) == 1
        labels: {severity: critical}
        annotations: {summary: "The migration has stopped; `transload migrate status` gives the cause."}
      - alert: TransloadPurgeMarginLow
        expr: transload_migration_purge_margin_seconds < 3600
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The source may purge unapplied transactions within an hour."}
      - alert: TransloadReverseStreamStopped
        expr: transload_reverse_stream_running == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "The old source does not follow the cluster, so a rollback is not possible now."}
      - alert: TransloadArchiveDisabled
        expr: max(transload_archive_enabled) == 0
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "The loss of the cluster would lose every write since the last manual backup; run `transload archive enable`."}
      - alert: TransloadArchiveLagging
        expr: min(transload_archive_lag_seconds) > 60
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "The loss of the cluster would lose more than a minute of writes; `transload archive status` gives the cause."}
      - alert: TransloadArchiveFailing
        expr: max(transload_archive_failing) == 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Shipping, a backup or pruning keeps failing; `transload archive status` gives the error."}
      - alert: TransloadBackupOverdue
        expr: min(transload_archive_backup_age_seconds - 1.5 * transload_archive_backup_interval_seconds) > 0
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "The archive's last backup is overdue, so a restore would have more to replay."}
      - alert: TransloadFollowerClusterLagging
        expr: transload_migration_lag_seconds > 60 and on (instance) transload_migration_phase{phase="following"}
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "A standby or a migration is more than a minute behind its source."}
      - alert: TransloadCertificateExpiring
        expr: transload_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "A certificate of the node expires within 14 days."}
      - alert: TransloadCertificateReloadFailing
        expr: transload_certificate_reload_failing == 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The node's certificate files are invalid; repair them before it restarts. Its log gives the error."}
