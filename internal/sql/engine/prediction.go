package engine

import (
	"context"
	"strings"
	"time"

	"github.com/transload/transload/internal/mysql/wire"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/txn"
)

// maxPredictedClockOffset is the difference between this node's clock and the leader's up to which a prediction holds.
// It has a share of each unit, so that no field of a time is equal at both ends by chance.
const maxPredictedClockOffset = time.Hour + time.Minute + time.Second + 1001*time.Microsecond

// PredictUpdate returns the result that statement will have in the session's transaction on the leader, and completes prediction.
// If it reports false, the session is as before.
//
// The leader evaluates NOW() by its own clock, so the statement runs at an earlier and a later time, and must make one change at both.
func (s *Session) PredictUpdate(ctx context.Context, statement *Statement, parameters []wire.Value, prediction *txn.Prediction) (result Result, isPredicted bool) {
	query, isQuery := statement.command.(*ast.Query)
	if !isQuery || query.Settings != nil || s.WarningCount() > 0 || strings.Contains(statement.text, "@@") { // A system variable may differ between nodes.
		return result, false
	}
	if _, isUpdate := query.Tree.(*ast.Update); !isUpdate || s.settings.TracksEvents {
		return result, false
	}
	earlier, startVersion := *prediction, s.stateVersion
	execute := func(target *txn.Prediction, clockOffset time.Duration) (err error) {
		s.clockOffset = clockOffset
		s.locks.UseSnapshot(&txn.SharedSnapshot{Prediction: target})
		defer func() { s.clockOffset = 0 }()
		defer s.rollback()
		if result, err = s.Execute(ctx, statement, parameters, nil); err != nil || target.Key == nil || s.stateVersion != startVersion {
			return commit.ErrNotLeader
		}
		return nil
	}
	counters := s.Counters()
	err := s.RunOnSnapshot(nil, func() error {
		err := execute(&earlier, -maxPredictedClockOffset)
		if s.SetCounters(counters); err != nil || execute(prediction, maxPredictedClockOffset) != nil || !prediction.SharesChangeWith(&earlier) {
			return commit.ErrNotLeader
		}
		return nil
	})
	return result, err == nil
}

// TakeLockedRows is txn.Transaction.TakeLockedRows, or nil outside a transaction.
func (s *Session) TakeLockedRows() []txn.LockedRow {
	if !s.InTransaction() {
		return nil
	}
	return s.transaction.TakeLockedRows()
}

// HasOnlyRead reports whether the session is pinned only by a read-write transaction for which txn.Transaction.HasOnlyRead is true.
func (s *Session) HasOnlyRead() bool {
	return s.InTransaction() && !s.current.ReadOnly && !s.HoldsLocks() && s.transaction.HasOnlyRead()
}
