package txn

import (
	"context"
	"errors"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/store/storage"
)

// lockGlobally waits for the global read lock of other sessions. A statement only passes it, once;
// a commit holds it off until the transaction is ordered.
func (t *Transaction) lockGlobally(ctx context.Context, isCommit bool) error {
	if !isCommit && (t.statement.hasPassedGlobalLock || t.scope.table.globalReadLockCount.Load() == 0) {
		t.statement.hasPassedGlobalLock = true
		return nil
	}
	if t.options.Session.global != nil {
		return ErrGlobalReadLock
	}
	granted, err := t.scope.acquire(ctx, []byte(globalLockKey), modeIntentExclusive, t.options.MetadataLockTimeout)
	if isCommit && !t.options.Autocommit && errors.Is(err, ErrLockWaitTimeout) {
		return errCommitTimeout
	}
	if !isCommit {
		t.scope.revert(granted, 0)
		t.statement.hasPassedGlobalLock = err == nil
	}
	return err
}

// passGate refuses what the Gate forbids, and makes a lock of any mode wait for the end of a freeze. The state
// machine checks the Gate again at commit.
func (t *Transaction) passGate(ctx context.Context, table *catalog.Table, mode LockMode) error {
	epoch, database := t.scope.table.epoch, table.Database
	gateMode := epoch.State().Gate.GetMode(database)
	if gateMode == logentry.GateFrozen {
		var err error
		if gateMode, err = WaitWhileFrozen(ctx, epoch, database, t.options.LockWaitTimeout); err != nil {
			return err
		}
	}
	if gateMode == logentry.GateLoading || gateMode != logentry.GateOpen && mode == LockExclusive {
		return statemachine.GateError{Mode: gateMode}
	}
	if gateMode == logentry.GateOpen {
		return refuseRecopiedTable(table, nil)
	}
	return refuseRecopiedTable(table, epoch.State().Catalog.TableByID(table.ID))
}

// checkAuthority fails if the stream of a migration may have written under one of the transaction's locks.
func (t *Transaction) checkAuthority() (err error) {
	if session := t.options.Session; session.tables != nil && session.hasMovedTable() {
		return commit.ErrAuthorityChanged
	}
	for i := 0; i < len(t.tables) && err == nil; i++ {
		err = t.tables[i].period.CheckAuthority(t.tables[i].table.Database)
	}
	return err
}

// openStreamedView returns the state that shared locks read in a database that follows its source. The stream does not wait for
// locks, so the transaction keeps the state of its first such read, as if that had stopped the stream.
func (t *Transaction) openStreamedView(ctx context.Context, table *catalog.Table, index *catalog.Index) (_ storage.Reader, err error) {
	isFresh := t.streamedView == nil
	if isFresh {
		if t.streamedView, err = t.manager.pipeline.ReadView(ctx); err != nil {
			return nil, err
		}
	}
	return t.streamedView.Reader, checkView(t.streamedView, isFresh, table, index)
}

// readsStreamedView reports whether a plain read of table uses the view of the shared locks, so that none of those later goes back in time.
func (t *Transaction) readsStreamedView(table *catalog.Table) bool {
	view := t.GetStreamedView()
	return view != nil && !t.options.RefusesSnapshotReads && view.Gate.GetMode(table.Database).AcceptsUpstream()
}

// GetStreamedView returns the view of openStreamedView if no snapshot precedes it and its locks are still valid, or else nil.
func (t *Transaction) GetStreamedView() *statemachine.View {
	if t.streamedView == nil || t.err != nil || t.snapshot != nil && t.snapshot.AppliedIndex <= t.streamedView.AppliedIndex || t.checkAuthority() != nil {
		return nil
	}
	return t.streamedView
}

// WaitWhileFrozen returns the mode of database once it is not GateFrozen, or GateFrozen after timeout.
func WaitWhileFrozen(ctx context.Context, epoch *commit.Epoch, database string, timeout time.Duration) (logentry.GateMode, error) {
	errTimeout := errors.New("the freeze did not end")
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer time.AfterFunc(timeout, func() { cancel(errTimeout) }).Stop()
	defer context.AfterFunc(epoch.Context(), func() { cancel(commit.ErrNotLeader) })()
	for {
		appliedIndex := epoch.Machine().State().AppliedIndex
		mode := epoch.State().Gate.GetMode(database)
		if mode != logentry.GateFrozen {
			return mode, nil
		}
		if _, err := epoch.Machine().WaitForChange(ctx, appliedIndex); errors.Is(err, errTimeout) {
			return mode, nil
		} else if err != nil {
			return mode, err
		}
	}
}
