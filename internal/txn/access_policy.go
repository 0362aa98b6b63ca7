package txn

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// commitLockKey is the part of the global read lock that blocks commits. As in MySQL, it is requested after globalLockKey is granted,
// because DDL that holds globalLockKey may be waiting for a commit.
const commitLockKey = globalLockKey + "commit"

// lockGlobally waits for the global read lock of other sessions. A statement only passes it, once;
// a commit holds it off until the transaction is ordered.
func (t *Transaction) lockGlobally(ctx context.Context, isCommit bool) error {
	if !isCommit && (t.statement.hasPassedGlobalLock || t.options.Session.forwarded.IsPredicted || t.scope.table.globalReadLockCount.Load() == 0) {
		t.statement.hasPassedGlobalLock = true
		return nil
	}
	if t.options.Session.global != nil {
		return ErrGlobalReadLock
	}
	key := globalLockKey
	if isCommit {
		key = commitLockKey
	}
	granted, err := t.scope.acquire(ctx, []byte(key), modeIntentExclusive, t.options.MetadataLockTimeout)
	if isCommit && !t.options.Autocommit && errors.Is(err, ErrLockWaitTimeout) {
		return errCommitTimeout
	}
	if !isCommit {
		t.scope.revert(granted, 0)
		t.statement.hasPassedGlobalLock = err == nil
	}
	return err
}

// checkAccessPolicy refuses what the AccessPolicy forbids, and makes a lock of any mode wait for the end of a freeze. The state
// machine checks the AccessPolicy again at commit.
func (t *Transaction) checkAccessPolicy(ctx context.Context, table *catalog.Table, mode LockMode) error {
	epoch, database := t.scope.table.epoch, table.Database
	accessMode := epoch.State().AccessPolicy.GetMode(database)
	if accessMode == logentry.AccessFrozen {
		var err error
		if accessMode, err = WaitWhileFrozen(ctx, epoch, database, t.options.LockWaitTimeout); err != nil {
			return err
		}
	}
	if accessMode == logentry.AccessLoading || accessMode != logentry.AccessOpen && mode == LockExclusive {
		return statemachine.AccessPolicyError{Mode: accessMode}
	}
	if accessMode == logentry.AccessOpen {
		return RejectRecopiedTable(table, nil)
	}
	return cmp.Or(RejectRecopiedTable(table, epoch.State().Catalog.TableByID(table.ID)), t.options.Session.rejectDifferingTable(epoch.State(), table))
}

// checkAuthority fails if the stream of a migration may have written under one of the transaction's locks.
func (t *Transaction) checkAuthority() (err error) {
	if session := t.options.Session; session.tables != nil && session.hasMovedTable() || session.hasLostLocksToMigration() {
		return commit.ErrAuthorityChanged
	}
	for i := 0; i < len(t.tables) && err == nil; i++ {
		err = t.tables[i].period.CheckAuthority(t.tables[i].table.Database)
	}
	return err
}

// WaitWhileFrozen returns the mode of database once it is not AccessFrozen, or AccessFrozen after timeout or when the freeze stalls.
func WaitWhileFrozen(ctx context.Context, epoch *commit.Epoch, database string, timeout time.Duration) (logentry.AccessMode, error) {
	const stallCheckInterval = 100 * time.Millisecond
	deadline := time.Now().Add(timeout)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(epoch.Context(), func() { cancel(commit.ErrNotLeader) })()
	for {
		appliedIndex := epoch.Machine().State().AppliedIndex
		mode, remaining := epoch.State().AccessPolicy.GetMode(database), time.Until(deadline)
		if mode != logentry.AccessFrozen || remaining <= 0 || epoch.IsFreezeStalled() {
			return mode, nil
		}
		waitContext, cancelWait := context.WithTimeoutCause(ctx, min(remaining, stallCheckInterval), errFreezeContinues)
		_, err := epoch.Machine().WaitForChange(waitContext, appliedIndex)
		cancelWait()
		if err != nil && !errors.Is(err, errFreezeContinues) {
			return mode, err
		}
	}
}

var errFreezeContinues = errors.New("the freeze did not end")
