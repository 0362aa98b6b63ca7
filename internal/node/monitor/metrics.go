package monitor

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/node/admin"
	"github.com/transload/transload/internal/node/archive"
)

// statusCollector exports a node's status. Which metrics exist depends on the role and the phase,
// so it is an unchecked collector, one that describes nothing.
type statusCollector struct{ node Node }

func (statusCollector) Describe(chan<- *prometheus.Desc) {}

func (c statusCollector) Collect(metrics chan<- prometheus.Metric) {
	status, sink := c.node.GetStatus(), metricSink(metrics)
	reporter := status.Reporter
	var reachableCount, voterCount, reachableVoterCount float64
	for _, member := range status.Nodes {
		reachableCount += convertBool(member.Reachable)
		voterCount += convertBool(!member.Learner)
		reachableVoterCount += convertBool(member.Reachable && !member.Learner)
	}
	sink.addGauge("build_info", "The version of the node, as a label.", 1, prometheus.Labels{"version": reporter.Version})
	sink.addGauge("is_leader", "Whether this node is the leader.", convertBool(status.IsFromLeader()), nil)
	sink.addGauge("has_leader", "Whether this node knows a leader.", convertBool(status.Leader != ""), nil)
	sink.addGauge("members", "Members of the cluster.", float64(len(status.Nodes)), nil)
	sink.addGauge("members_reachable", "Members that this node has heard from recently.", reachableCount, nil)
	sink.addGauge("voters", "Members that count toward a quorum.", voterCount, nil)
	sink.addGauge("voters_reachable", "Voters that this node has heard from recently.", reachableVoterCount, nil)
	sink.addGauge("raft_term", "The current Raft term.", float64(reporter.Term), nil)
	sink.addGauge("raft_commit_index", "The last log index known to be committed.", float64(reporter.CommitIndex), nil)
	sink.addGauge("raft_applied_index", "The last log index applied on this node.", float64(reporter.AppliedIndex), nil)
	sink.addGauge("raft_log_bytes", "Disk space of the log and its bulk files.", float64(reporter.LogBytes), nil)
	sink.addGauge("binlog_bytes", "Disk space of the binlog.", float64(reporter.BinlogBytes), nil)
	sink.addGauge("binlog_backlog_bytes", "Applied log entries, with their files, that the binlog has yet to include.", float64(reporter.BinlogBacklogBytes), nil)
	sink.addGauge("binlog_limit_bytes", "Size above which the binlog is purged before the end of its retention.", float64(reporter.BinlogLimitBytes), nil)
	sink.addGauge("data_bytes", "Disk space of the database.", float64(reporter.DataBytes), nil)
	sink.addGauge("disk_free_bytes", "Free space of the data directory's file system.", float64(reporter.DiskFreeBytes), nil)
	sink.addGauge("disk_required_bytes", "Free space below which the disk counts as nearly full.", float64(reporter.DiskRequiredBytes), nil)
	sink.addGauge("disk_full", "Whether a nearly full disk of any member stops inserts, updates and the migration.", convertBool(reporter.DiskProblem != ""), nil)
	sink.addGauge("data_corrupt", "Whether this node has found corrupt data and not yet repaired it.", convertBool(reporter.IsCorrupt), nil)
	sink.addGauge("receiving_snapshot", "Whether this node is receiving a snapshot.", convertBool(reporter.Snapshot != nil), nil)
	sink.addRestrictions(status)
	sink.addMigration(status.Migration)
	sink.addArchive(status.Archive)
}

type metricSink chan<- prometheus.Metric

func (s metricSink) addGauge(name, help string, value float64, labels prometheus.Labels) {
	s <- prometheus.MustNewConstMetric(prometheus.NewDesc("transload_"+name, help, nil, labels), prometheus.GaugeValue, value)
}

func (s metricSink) addCounter(name, help string, value float64) {
	s <- prometheus.MustNewConstMetric(prometheus.NewDesc("transload_"+name, help, nil, nil), prometheus.CounterValue, value)
}

func (s metricSink) addRestrictions(status admin.Status) {
	isThrottled, pinnedBytes := map[admin.ThrottleTarget]bool{}, map[admin.PinnedResource]int64{}
	for _, throttle := range status.Throttles {
		isThrottled[throttle.Target] = true
	}
	for target := range isThrottled {
		s.addGauge("throttled", "The work that this node slows at present, as a label.", 1, prometheus.Labels{"target": string(target)})
	}
	for _, pin := range status.Pins {
		pinnedBytes[pin.Resource] = max(pinnedBytes[pin.Resource], pin.Bytes)
	}
	for _, resource := range []admin.PinnedResource{admin.PinnedRaftLog, admin.PinnedBinlog} {
		s.addGauge("pinned_bytes", "Disk space that the largest pin of a log keeps.", float64(pinnedBytes[resource]), prometheus.Labels{"resource": string(resource)})
	}
}

func (s metricSink) addMigration(status migration.Status) {
	s.addGauge("migration_phase", "The phase of the migration, as a label.", 1, prometheus.Labels{"phase": string(status.Phase)})
	s.addGauge("migration_stopped", "Whether the migration has stopped on an error.", convertBool(status.Failure != ""), nil)
	if load := status.Load; load != nil {
		s.addGauge("migration_copied_bytes", "Bytes that the load has copied.", float64(load.CopiedBytes), nil)
		s.addGauge("migration_estimated_bytes", "Estimated size of the load.", float64(load.EstimatedBytes), nil)
	}
	if stream := status.Stream; stream != nil {
		s.addGauge("migration_connected", "Whether the stream is connected to the source.", convertBool(stream.Connected), nil)
		s.addGauge("migration_lag_seconds", "Age of the oldest unapplied source transaction.", stream.LagSeconds, nil)
		s.addGauge("migration_lag_transactions", "Source transactions not yet applied.", float64(stream.LagTransactions), nil)
		s.addGauge("migration_transactions_per_second", "Rate of applied source transactions.", stream.TransactionsPerSecond, nil)
		if stream.PurgeMarginSeconds != nil {
			s.addGauge("migration_purge_margin_seconds", "Time until the source may purge an unapplied transaction.", *stream.PurgeMarginSeconds, nil)
		}
	}
	if reverse := status.ReverseStream; reverse != nil {
		s.addGauge("reverse_stream_running", "Whether the old source follows the cluster.", convertBool(reverse.Running), nil)
		s.addGauge("reverse_stream_lag_transactions", "Cluster transactions that the old source lacks.", float64(reverse.LagTransactions), nil)
	}
}

func (s metricSink) addArchive(status *archive.Status) {
	s.addGauge("archive_enabled", "Whether the cluster has a continuous archive.", convertBool(status != nil), nil)
	if status == nil {
		return
	}
	s.addGauge("archive_lag_seconds", "Age of the state to which the archive restores.", status.LagSeconds, nil)
	s.addGauge("archive_backup_age_seconds", "Age of the archive's last backup, or of the archive until it has one.", status.BackupAgeSeconds, nil)
	s.addGauge("archive_backup_interval_seconds", "The interval between scheduled backups.", status.BackupInterval.Seconds(), nil)
	s.addGauge("archive_gap", "Whether the archive has a gap that no backup has ended yet.", convertBool(status.LastGap != nil && status.LastGap.End.IsZero()), nil)
	s.addGauge("archive_failing", "Whether the last attempt to ship, back up or prune has failed.", convertBool(status.Error != ""), nil)
}

func convertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}
