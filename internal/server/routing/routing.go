// Package routing decides on which node a statement runs, and what its client learns if the leader is lost. It does no I/O.
//
//   - A session that holds a transaction or a lock on one node is pinned: its statements run there, except for the plain reads of
//     SharedSnapshot and the locks of ReadOnlyTransaction.
//   - Otherwise a statement that needs the leader runs on the leader, and any other runs here.
//   - A statement is repeated on another leader only if it certainly had no effect and the client has seen nothing of it.
//   - If the link closes during a statement that can commit, its receipt determines the outcome. Any other work on a closed
//     link is rolled back (1213), because the leader commits only when a statement tells it to.
package routing

import "github.com/transload/transload/internal/sql/effects"

// Placement is where a session has its transaction and its locks.
type Placement uint8

// The placements of a session.
const (
	Unpinned Placement = iota
	// BeginDeferred means that the client's BEGIN is acknowledged, and no leader has received it.
	BeginDeferred
	// ReadOnlyHere is a READ ONLY transaction on this node, without named or table locks here. It may have locks on the leader.
	ReadOnlyHere
	PinnedHere
	PinnedOnLeader
)

// Route is the way in which a statement is executed.
type Route uint8

// The routes of a statement.
const (
	// Local runs on this node.
	Local Route = iota
	// LocalThenLeader runs on this node, and then on the leader if a stored function turns out to need it.
	LocalThenLeader
	// Leader runs on the current leader, which may be this node.
	Leader
	// DeferBegin acknowledges a BEGIN at once if the session has a link to the leader. Otherwise it is Leader.
	DeferBegin
	// LeaderAfterBegin sends the deferred BEGIN together with the statement.
	LeaderAfterBegin
	// ReadOnlyTransaction reads on this node, and takes locks on the leader.
	ReadOnlyTransaction
	// SharedSnapshot reads this node's copy of the leader's snapshot if it has one. Otherwise it is RemoteSession.
	SharedSnapshot
	// RemoteSession runs in the session that is pinned on the leader, and never on another leader.
	RemoteSession
)

// SelectRoute returns the route of statement. needsLeader is the result of effects.Set.NeedsLeader, for EXECUTE that of the
// prepared statement.
func SelectRoute(placement Placement, statement *effects.Set, needsLeader bool) Route {
	switch {
	case placement == ReadOnlyHere:
		return ReadOnlyTransaction
	case statement.Kind == effects.KindNodeLocal:
		return Local
	case placement == BeginDeferred:
		return LeaderAfterBegin
	case placement == PinnedOnLeader && statement.IsPlainRead():
		return SharedSnapshot
	case placement == PinnedOnLeader:
		return RemoteSession
	case placement == PinnedHere, !needsLeader:
		return LocalThenLeader
	case statement.IsPlainBegin():
		return DeferBegin
	}
	return Leader
}

// LostRequest describes a statement whose link to the leader closed before its response.
type LostRequest struct {
	// MayHaveCommitted is true if the request was sent, and its statement can commit.
	MayHaveCommitted bool
	// IsPlainRollback is true for a ROLLBACK that starts no transaction.
	IsPlainRollback bool
	// WasPinned and HeldLocks describe the session on the leader. HeldLocks stands for named locks, table locks and temporary tables.
	WasPinned, HeldLocks bool
	// HasReachedClient is true once the client has received a part of the result, or a request for a file.
	HasReachedClient bool
}

// Recovery is the outcome of a LostRequest.
type Recovery uint8

// The outcomes of a lost request.
const (
	// Repeat means that the statement had no effect, and may run on the next leader.
	Repeat Recovery = iota
	// ResolveCommit looks for the receipt of the commit. Without a commit ID, the outcome is unknown (1180).
	ResolveCommit
	// CloseConnection tells the client that its locks are lost.
	CloseConnection
	ReportSuccess
	// ReportRollback is error 1213.
	ReportRollback
)

// SelectRecovery returns the outcome of lost.
func SelectRecovery(lost LostRequest) Recovery {
	switch {
	case lost.MayHaveCommitted:
		return ResolveCommit
	case lost.HeldLocks:
		return CloseConnection
	case lost.IsPlainRollback:
		return ReportSuccess
	case lost.WasPinned, lost.HasReachedClient:
		return ReportRollback
	}
	return Repeat
}
