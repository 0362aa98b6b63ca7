package consensus

import (
	"github.com/transload/transload/internal/base/diskspace"
)

// Role is a member's function in the cluster.
type Role string

// The roles in Status and MemberStatus.
const (
	RoleLeader    Role = "leader"
	RoleFollower  Role = "follower"
	RoleCandidate Role = "candidate"
	RoleLearner   Role = "learner"
	// RoleJoining is a node that is not a member yet, or must replace its id.
	RoleJoining Role = "joining"
	// RoleRecovering is a restarted node that cannot rule out an old disk yet.
	RoleRecovering Role = "recovering"
	RoleStopped    Role = "stopped"
	// RoleUnreachable is a member from which this node has no recent report.
	RoleUnreachable Role = "unreachable"
)

// Status is one node's view of itself and of the cluster.
type Status struct {
	ClusterID string `json:"cluster_id"`
	ID        uint64 `json:"id"`
	Role      Role   `json:"role"`
	Term      uint64 `json:"term"`
	// LeaderID is zero when no leader is known.
	LeaderID uint64 `json:"leader_id"`
	// WaitingFor says why the node does not vote or answer, and the remedy.
	WaitingFor     string          `json:"waiting_for,omitempty"`
	AwaitedMembers []AwaitedMember `json:"awaited_members,omitempty"`

	FirstIndex   uint64 `json:"first_index"`
	LastIndex    uint64 `json:"last_index"`
	CommitIndex  uint64 `json:"commit_index"`
	AppliedIndex uint64 `json:"applied_index"`
	// LogBytes counts the retained log and bulk files.
	LogBytes int64 `json:"log_bytes"`

	// MembershipVersion grows with each change of Members.
	MembershipVersion uint64 `json:"membership_version"`

	Members        []MemberStatus `json:"members"`
	PreferredZones []string       `json:"preferred_zones,omitempty"`
	Warnings       []string       `json:"warnings,omitempty"`
	// Snapshot is set while this node receives a snapshot.
	Snapshot *SnapshotStatus `json:"snapshot,omitempty"`

	LogPins []LogPin `json:"-"`
	// IsDelayingProposals is true while proposals wait for a quorum to apply earlier ones, and IsDelayingFiles while bulk files
	// wait for the compactions of a quorum.
	IsDelayingProposals, IsDelayingFiles bool `json:"-"`
}

// MemberStatus is the last known state of a member, on any node.
type MemberStatus struct {
	Member
	Role      Role `json:"role"`
	Reachable bool `json:"reachable"`
	// LastIndex is the last entry that the member has synced.
	LastIndex    uint64          `json:"last_index"`
	AppliedIndex uint64          `json:"applied_index"`
	DiskLevel    diskspace.Level `json:"disk_level"`
	// SpareDiskBytes is diskspace.Status.SpareBytes, or zero if the member's release does not report it.
	SpareDiskBytes int64 `json:"-"`
	// IsRestoringBinlog is true for a reachable member that lacks binlog files which another may have.
	IsRestoringBinlog bool `json:"is_restoring_binlog,omitempty"`
}

// SnapshotStatus is the progress of a snapshot transfer.
type SnapshotStatus struct {
	Source string `json:"source"`
	Index  uint64 `json:"index"`
	// IsDelta is true if only the keys that differ are transferred. ReceivedBytes
	// then counts the part of the snapshot that has been compared.
	IsDelta       bool  `json:"is_delta"`
	ReceivedBytes int64 `json:"received_bytes"`
	TotalBytes    int64 `json:"total_bytes"`
	NetworkBytes  int64 `json:"network_bytes"`
}

// Status returns this node's view of the cluster. It does not use the network.
func (n *Node) Status() Status {
	current, state := n.views.load(), n.log.State()
	own := n.buildReport()
	status := Status{
		ClusterID: current.clusterID(), ID: current.id, Role: current.role, Term: current.term, LeaderID: current.leaderID,
		WaitingFor: current.waitingFor, FirstIndex: state.CompactedIndex + 1, LastIndex: own.lastIndex,
		CommitIndex: max(n.reads.loadCommitIndex(), own.appliedIndex), AppliedIndex: own.appliedIndex,
		LogBytes: n.log.MeasureBytesAfter(0), LogPins: n.logPins.load(),
		IsDelayingProposals: n.proposals.hasWaitedWithin(n.config.ElectionTimeout), IsDelayingFiles: n.delayedFileCount.Load() > 0,
	}
	if progress := n.snapshotReceiver.Progress(); progress.Source != "" {
		status.Snapshot = new(SnapshotStatus(progress))
	}
	if pending := n.verification.Load(); pending != nil {
		status.AwaitedMembers = pending.awaitedMembers
	}
	if configuration := current.configuration; configuration != nil {
		status.MembershipVersion, status.PreferredZones = configuration.Version, configuration.PreferredZones
		status.Warnings = configuration.ListZoneWarnings(func(voter Member) bool { return voter.ID == current.id || n.IsReachable(voter.ID) })
	}
	for _, member := range n.Members() {
		last, reachable := own, true
		if member.ID != current.id {
			last, reachable = n.loadReport(member.ID)
		}
		role := last.role
		switch {
		case !reachable:
			role = RoleUnreachable
		case role == RoleLeader && current.leaderID != 0 && member.ID != current.leaderID:
			role = RoleFollower // The last report of the previous leader predates the election.
		}
		status.Members = append(status.Members, MemberStatus{member, role, reachable, last.lastIndex, last.appliedIndex, last.diskLevel, last.spareDiskBytes,
			reachable && last.isRestoringBinlog})
	}
	return status
}
