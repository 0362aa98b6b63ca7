package engine

import (
	"context"
	"fmt"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// Several standbys may follow one cluster. The first that sets its super_read_only owns that fence. Another one can neither use it for
// a second cutover nor lift it. An administrator's session has no FenceOwnerVariable, and can always lift it.

const (
	// FenceOwnerVariable is the user variable in which a cluster gives its server UUID to the source of its migration.
	FenceOwnerVariable = "transload_fence_owner"
	// FenceOwnerRecordName counts only in logentry.AccessReadOnly. A migration deletes it when it changes the access mode.
	FenceOwnerRecordName = "fence_owner"
)

// pauseEventsForCutover keeps the fence of another cluster from ending a run that has committed, whose rest neither side would execute.
// That cluster retries after the error. An administrator's fence does not wait, as in MySQL.
func (s *Session) pauseEventsForCutover(ctx context.Context) error {
	pauseEvents := s.engine.config.PauseEvents
	if pauseEvents == nil || s.GetUserVariable(FenceOwnerVariable).Datum == nil {
		return nil
	}
	if err := pauseEvents(ctx); err != nil {
		return sqlerror.New(sqlerror.LockWaitTimeout, "The source's %v", err)
	}
	return nil
}

// recordFenceOwner completes transaction, which sets or lifts the fence of state. It returns false if that must be left as it is.
func (s *Session) recordFenceOwner(transaction *logentry.Transaction, state *statemachine.State) (mayCommit bool, err error) {
	previous, owner := state.Record(FenceOwnerRecordName), logentry.RecordWrite{Name: FenceOwnerRecordName}
	if datum := s.GetUserVariable(FenceOwnerVariable).Datum; datum != nil {
		owner.Value = fmt.Appendf(nil, "%.36v", datum)
	}
	isOn, isOwned := transaction.AccessPolicy.Mode == logentry.AccessReadOnly, state.AccessPolicy.Mode == logentry.AccessReadOnly && previous != nil
	switch hasOtherOwner := isOwned && owner.Value != nil && string(owner.Value) != string(previous); {
	case hasOtherOwner && isOn:
		return false, sqlerror.New(sqlerror.UnknownError, "The cluster %s has fenced this one for its own cutover, and may accept writes. Follow it with "+
			"`transload migrate resume --source URL`; if it is lost, run SET GLOBAL super_read_only = OFF here", previous)
	case hasOtherOwner:
		return false, nil
	case !isOn:
		owner.Value = nil
	case isOwned:
		owner.Value = previous
	}
	transaction.Records = append(transaction.Records, owner)
	transaction.Conditions.Records = append(transaction.Conditions.Records, logentry.RecordWrite{Name: FenceOwnerRecordName, Value: previous})
	return true, nil
}
