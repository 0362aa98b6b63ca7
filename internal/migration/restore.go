package migration

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

var errUnfinishedRollback = errors.New("this cluster was restored or recovered during a rollback, so the source may be fenced and lack its writes; " +
	"keep the cluster with `transload migrate promote`, or run `transload migrate resume`, which requires that the source has every transaction")

var errLeftoverFence = errors.New("the source has every write, but the rollback ended before it had removed the fence; " +
	"run RESET PERSIST IF EXISTS super_read_only and SET GLOBAL read_only = OFF there")

// addEventHint adds to cause the statements of finishRollback that make the source's events run again. It only reads from the source.
func (c *leaderController) addEventHint(ctx context.Context, current record, cause error) error {
	var restorations [][]string
	conn, err := source.Connect(ctx, current.Source)
	if err == nil {
		defer conn.Close()
		restorations, _, err = listEventRestorations(ctx, conn, c.machine.State(), current)
	}
	if err != nil {
		return fmt.Errorf("%w. Its events may be disabled, and could not be read: %w", cause, err)
	}
	statements := slices.Concat(restorations...)
	if current.Fence.StopsEventScheduler {
		statements = append(statements, "SET GLOBAL event_scheduler = ON")
	}
	if len(statements) == 0 {
		return cause
	}
	return fmt.Errorf("%w. For its events, then run: %s", cause, strings.Join(statements, "; "))
}

// detachRestoredRecord keeps a cluster that was restored from a backup from acting on the source of the
// original, which may have moved on to any later phase. Such a cluster has a new server UUID.
func (c *leaderController) detachRestoredRecord() error {
	return c.updateRecord(func(current *record, transaction *logentry.Transaction) error {
		if !current.isFromBackup(c.machine.State()) {
			return errNoChange
		}
		const cause = "this cluster was restored from a backup, so it has left the source as it is"
		current.HasLeftoverFence = current.HasLeftoverFence || current.Attempt != nil
		switch {
		case current.isCuttingOver():
			current.Phase, current.Paused, transaction.AccessPolicy = PhaseFollowing, true, current.newAccessPolicy(logentry.AccessFollowing)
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
		current.suspendProxy()
		current.Attempt, current.HasUsedProxy, current.IsDetached = nil, false, true
		if current.Cleanup != nil {
			current.Cleanup.IsDue = false
		}
		if current.Reverse == nil {
			return nil
		}
		return current.forgetReverseStream(transaction, c.machine.State())
	})
}

func (r *record) suspendProxy() {
	r.IsProxySuspended, r.Proxy = r.IsProxySuspended || r.Proxy != nil && r.Phase != PhaseCompleted, nil
}

func (r *record) isFromBackup(state *statemachine.State) bool {
	return r.Phase != PhaseNone && r.ServerUUID != gtid.FormatUUID(state.ServerUUID)
}
