package routing

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/transload/transload/internal/sql/effects"
)

func TestRouteOfEachStatementInEachPlacement(t *testing.T) {
	placements := [...]Placement{Unpinned, BeginDeferred, ReadOnlyHere, PinnedHere, PinnedOnLeader}
	type routes [len(placements)]Route
	for name, test := range map[string]struct {
		statement   effects.Set
		needsLeader bool
		expected    routes
	}{
		"plain read": {effects.Set{Kind: effects.KindSelect, HasFromClause: true}, false,
			routes{LocalThenLeader, LeaderAfterBegin, ReadOnlyTransaction, LocalThenLeader, SharedSnapshot}},
		"plain read without autocommit": {effects.Set{Kind: effects.KindSelect, HasFromClause: true}, true,
			routes{Leader, LeaderAfterBegin, ReadOnlyTransaction, LocalThenLeader, SharedSnapshot}},
		"locking read": {effects.Set{Kind: effects.KindSelect, HasFromClause: true, Locks: true}, true,
			routes{Leader, LeaderAfterBegin, ReadOnlyTransaction, LocalThenLeader, RemoteSession}},
		"read of the warning count": {effects.Set{Kind: effects.KindSelect, HasFromClause: true, ReadsDiagnostics: true}, false,
			routes{LocalThenLeader, LeaderAfterBegin, ReadOnlyTransaction, LocalThenLeader, RemoteSession}},
		"write": {effects.Set{Kind: effects.KindWrite}, true,
			routes{Leader, LeaderAfterBegin, ReadOnlyTransaction, LocalThenLeader, RemoteSession}},
		"plain BEGIN": {effects.Set{Kind: effects.KindBegin}, true,
			routes{DeferBegin, LeaderAfterBegin, ReadOnlyTransaction, LocalThenLeader, RemoteSession}},
		"plain BEGIN in a read-only session": {effects.Set{Kind: effects.KindBegin}, false,
			routes{LocalThenLeader, LeaderAfterBegin, ReadOnlyTransaction, LocalThenLeader, RemoteSession}},
		"BEGIN with a snapshot": {effects.Set{Kind: effects.KindBegin, ConsistentSnapshot: true}, true,
			routes{Leader, LeaderAfterBegin, ReadOnlyTransaction, LocalThenLeader, RemoteSession}},
		"KILL": {effects.Set{Kind: effects.KindNodeLocal}, false, routes{Local, Local, ReadOnlyTransaction, Local, Local}},
	} {
		var actual routes
		for index, placement := range placements {
			actual[index] = SelectRoute(placement, &test.statement, test.needsLeader)
		}
		assert.Equal(t, test.expected, actual, name)
	}
}

func TestRecoveryOfLostRequest(t *testing.T) {
	for lost, expected := range map[LostRequest]Recovery{
		{}:                       Repeat,
		{HasReachedClient: true}: ReportRollback,
		{WasPinned: true}:        ReportRollback,
		{MayHaveCommitted: true}: ResolveCommit,

		{WasPinned: true, IsPlainRollback: true}:                   ReportSuccess,
		{WasPinned: true, HeldLocks: true}:                         CloseConnection,
		{WasPinned: true, HeldLocks: true, IsPlainRollback: true}:  CloseConnection,
		{WasPinned: true, HeldLocks: true, MayHaveCommitted: true}: ResolveCommit,
		{HasReachedClient: true, MayHaveCommitted: true}:           ResolveCommit,
	} {
		assert.Equal(t, expected, SelectRecovery(lost), "%+v", lost)
	}
}
