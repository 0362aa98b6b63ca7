package migration

import (
	"github.com/transload/transload/internal/migration/stream"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// followAfterRollback makes the stream run in PhaseRolledBack. The source must have every transaction of state.
//
// The source's binlog has the cluster's own transactions, so they join the upstream set: the stream then starts
// exactly after them, and the two sides' sets are comparable again. Client writes stay refused throughout.
func followAfterRollback(current *record, transaction *logentry.Transaction, state *statemachine.State) {
	current.FollowsAfterRollback, current.IsFinished, current.HasUnfinishedRollback = true, false, false
	if state.AccessPolicy.Mode.AcceptsSource() {
		return
	}
	transaction.ResetGTIDs, transaction.AccessPolicy = new(state.ExecutedGTIDSet().Union(current.ImplicitTruncations)), current.newAccessPolicy(logentry.AccessFollowing)
	current.ImplicitTruncations = gtid.Set{}
	if current.SourceOnlyGTIDSet != "" {
		// The cluster applies those transactions after its own, which the source may have applied later.
		transaction.Records = append(transaction.Records, stream.NewComparisonRequests(state.Catalog, current.Selection, current.SourceOnlyGTIDSet)...)
		current.SourceOnlyGTIDSet = ""
	}
}

// getStreamGTIDSet returns the GTID set that the stream would start from.
func getStreamGTIDSet(state *statemachine.State) gtid.Set {
	if state.AccessPolicy.Mode.AcceptsSource() {
		return state.SourceGTIDSet()
	}
	return state.ExecutedGTIDSet()
}
