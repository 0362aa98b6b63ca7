package migration

import (
	"errors"

	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

var errUnfinishedRollback = errors.New("this cluster was restored or recovered during a rollback, so the source may be fenced and lack its writes; " +
	"keep the cluster with `transload migrate promote`, or run `transload migrate resume`, which requires that the source has every transaction")

// detachRestoredRecord keeps a cluster that was restored from a backup from acting on the source of the
// original, which may have moved on to any later phase. Such a cluster has a new server UUID.
func (t *term) detachRestoredRecord() error {
	return t.updateRecord(func(current *record, transaction *logentry.Transaction) error {
		if !current.isFromBackup(t.machine.State()) {
			return errNoChange
		}
		const cause = "this cluster was restored from a backup, so it has left the source as it is"
		current.HasLeftoverFence = current.HasLeftoverFence || current.Attempt != nil
		switch {
		case current.isCuttingOver():
			current.Phase, current.Paused, transaction.Gate = PhaseFollowing, true, current.newGate(logentry.GateFollowing)
			current.AttemptFailure = cause + "; the source may still be fenced"
		case current.isMigrating():
			current.Paused = true
		case current.Phase == PhaseRollingBack || current.Phase == PhaseRestoringSource:
			current.Phase, current.HasUnfinishedRollback = PhaseRolledBack, true
			current.AttemptFailure = cause + "; the source may accept writes, so the cluster stays read-only until `transload migrate promote`"
		}
		if current.Cutover != nil && !current.isMigrating() {
			current.Cutover.ReverseStream, current.IsFinished = false, true
		}
		current.Attempt, current.Proxy, current.HasUsedProxy, current.IsDetached = nil, nil, false, true
		if current.Cleanup != nil {
			current.Cleanup.IsDue = false
		}
		if current.Reverse == nil {
			return nil
		}
		return current.forgetReverseStream(transaction, t.machine.State())
	})
}

func (r *record) isFromBackup(state *statemachine.State) bool {
	return r.Phase != PhaseNone && r.ServerUUID != gtid.FormatUUID(state.ServerUUID)
}
