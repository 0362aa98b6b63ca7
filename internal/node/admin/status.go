package admin

import (
	"time"

	"github.com/transload/transload/internal/consensus"
	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/node/archive"
	"github.com/transload/transload/internal/sql/schemachange"
)

// Status is one node's view of the cluster. It is the output of `status --json`.
type Status struct {
	// Leader is the leader's SQL address, or empty when there is none.
	Leader    string                   `json:"leader"`
	Nodes     []consensus.MemberStatus `json:"nodes"`
	Migration migration.Status         `json:"migration"`
	// Archive is nil if it is disabled.
	Archive       *archive.Status         `json:"archive,omitempty"`
	SchemaChanges []schemachange.Progress `json:"schema_changes,omitempty"`
	// PreferredZones are the zones in which the leader should be, best first.
	PreferredZones []string `json:"preferred_zones,omitempty"`
	// Warnings describe risks in the distribution of the voters over zones.
	Warnings []string `json:"warnings,omitempty"`
	// Throttles and Pins are those that the reporter applies at present.
	Throttles []Throttle `json:"throttles,omitempty"`
	Pins      []Pin      `json:"pins,omitempty"`
	Reporter  Reporter   `json:"reporter"`
}

// Reporter describes the node that produced a Status.
type Reporter struct {
	SQLAddress string         `json:"sql_address"`
	Version    string         `json:"version"`
	ClusterID  string         `json:"cluster_id"`
	Role       consensus.Role `json:"role"`
	Term       uint64         `json:"term"`
	// MembershipVersion grows with each change of the members.
	MembershipVersion uint64 `json:"membership_version"`
	// FounderAddress is, from a node without a cluster, the peer address of the node that decides its init requests.
	FounderAddress string `json:"founder_address,omitempty"`
	// WaitingFor says why the node does not vote or answer, and the remedy.
	WaitingFor       string                    `json:"waiting_for,omitempty"`
	Snapshot         *consensus.SnapshotStatus `json:"snapshot,omitempty"`
	CommitIndex      uint64                    `json:"commit_index"`
	AppliedIndex     uint64                    `json:"applied_index"`
	DataBytes        int64                     `json:"data_bytes"`
	LogBytes         int64                     `json:"log_bytes"`
	BinlogBytes      int64                     `json:"binlog_bytes"`
	BinlogLimitBytes int64                     `json:"binlog_limit_bytes"`
	// BinlogBacklogBytes is the size of the applied log entries that the binlog has yet to include.
	BinlogBacklogBytes int64 `json:"binlog_backlog_bytes"`
	// AwaitedMembers are the silent members without which the node cannot verify its data directory.
	AwaitedMembers []consensus.AwaitedMember `json:"awaited_members,omitempty"`
	// LastLogTerm and LastLogIndex identify the last entry up to which the node has the log and its bulk files.
	// The newer of two logs has the higher term, or else index.
	LastLogTerm  uint64 `json:"last_log_term"`
	LastLogIndex uint64 `json:"last_log_index"`
	// DiskRequiredBytes is the value of DiskFreeBytes below which this node's disk counts as nearly full.
	DiskFreeBytes     int64 `json:"disk_free_bytes"`
	DiskRequiredBytes int64 `json:"disk_required_bytes"`
	// DiskProblem is set while the disk of any member stops the growth of the data.
	DiskProblem string `json:"disk_problem,omitempty"`
	// IsCorrupt is true from the detection of corrupt data until its repair is complete.
	IsCorrupt bool `json:"is_corrupt"`
	// LastScrubStart is the start of this process's last scrub pass that ended without an error, or zero.
	LastScrubStart time.Time `json:"last_scrub_start,omitzero"`
}

// IsFromLeader reports whether the leader produced s.
func (s Status) IsFromLeader() bool { return s.Reporter.Role == consensus.RoleLeader }
