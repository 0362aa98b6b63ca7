package txn

import (
	"cmp"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/transload/transload/internal/types/rowcodec"
)

// This file describes transactions and lock waits to other goroutines. Nothing in it affects locking.

// maxListedWaitCount bounds the result of ListLockWaits, and so the time for which it holds the lock table's mutex.
const maxListedWaitCount = 10000

// LockKind is the kind of object that a lock protects.
type LockKind string

// The values of LockKind.
const (
	LockKindRow    LockKind = "row"
	LockKindGap    LockKind = "gap"
	LockKindTable  LockKind = "table"
	LockKindNamed  LockKind = "named"
	LockKindGlobal LockKind = "global"
)

// LockOwner identifies a session and its open transaction. TransactionID is 0 if it has none.
type LockOwner struct{ SessionID, TransactionID uint64 }

// LockWait is an edge of the wait-for graph. It holds no key values.
type LockWait struct {
	Requester, Blocker LockOwner
	Kind               LockKind
	// IndexID is 0 unless Kind is LockKindRow.
	IndexID   uint32
	StartedAt time.Time
	// HasLaterWaiter says that another request is queued behind this one for the same lock.
	HasLaterWaiter bool
}

// TransactionStatus describes an open transaction.
type TransactionStatus struct {
	LockOwner
	StartedAt       time.Time
	Isolation       Isolation
	IsReadOnly      bool
	LockCount       int
	ChangedRowCount int
}

// LockCounters are totals since the node started. A row wait is counted when it ends.
type LockCounters struct {
	RowWaitCount, RowWaitMicroseconds, DeadlockCount atomic.Uint64
}

// GetLockCounters returns the node's counters.
func (m *Manager) GetLockCounters() *LockCounters { return &m.lockCounters }

// SetDeadlockObserver registers observe, which receives each cycle with the victim's wait first. observe runs under the lock
// table's mutex, so it must neither block nor call this package.
func (m *Manager) SetDeadlockObserver(observe func(cycle []LockWait)) {
	m.deadlockObserver.Store(&observe)
}

// registerTransaction makes t the session's visible transaction, unless t is nested in another.
func (s *Session) registerTransaction(t *Transaction) {
	if s != nil && s.transaction.Load() == nil {
		s.transactionCount++
		t.id, t.startedAt = s.id<<32|uint64(s.transactionCount), time.Now()
		s.transaction.Store(t)
	}
}

func (s *Session) unregisterTransaction(t *Transaction) {
	if s != nil {
		s.transaction.CompareAndSwap(t, nil)
	}
}

// DescribeTransaction may be called by any goroutine. It reports false without a transaction, and for an autocommit snapshot read.
func (s *Session) DescribeTransaction() (status TransactionStatus, isOpen bool) {
	t := s.transaction.Load()
	if t == nil {
		return status, false
	}
	status = TransactionStatus{LockOwner: LockOwner{s.id, t.id}, StartedAt: t.startedAt, Isolation: t.options.Isolation, IsReadOnly: t.options.ReadOnly}
	scope := t.publishedScope.Load()
	if scope == nil {
		return status, !t.options.Autocommit
	}
	scope.table.mutex.Lock()
	defer scope.table.mutex.Unlock()
	status.LockCount, status.ChangedRowCount = int(scope.heldCount.Load())+scope.spilledCount, int(scope.changeCount.Load())
	return status, true
}

// HasSnapshotFromBefore reports whether a transaction that began before startLimit holds a snapshot. Any goroutine may call it.
func (s *Session) HasSnapshotFromBefore(startLimit time.Time) bool {
	t := s.transaction.Load()
	return t != nil && t.holdsSnapshot.Load() && t.startedAt.Before(startLimit)
}

func (s *Session) describeOwner() LockOwner {
	owner := LockOwner{SessionID: s.id}
	if t := s.transaction.Load(); t != nil {
		owner.TransactionID = t.id
	}
	return owner
}

func (l *lock) getKind() LockKind {
	switch l.key[:min(len(l.key), 1)] {
	case "":
		return LockKindGap
	case globalLockKey:
		return LockKindGlobal
	case tableLockPrefix:
		return LockKindTable
	case namedLockPrefix:
		return LockKindNamed
	}
	return LockKindRow
}

// IsDataLock is true for the kinds that belong to InnoDB in MySQL.
func (k LockKind) IsDataLock() bool { return k == LockKindRow || k == LockKindGap }

func (w *waiter) describeWait(blocker *Session) LockWait {
	wait := LockWait{Requester: w.scope.session.describeOwner(), Blocker: blocker.describeOwner(), Kind: w.lock.getKind(), StartedAt: w.startedAt}
	wait.HasLaterWaiter = len(w.lock.waiters) > 0 && w.lock.waiters[len(w.lock.waiters)-1] != w
	if wait.Kind == LockKindRow {
		wait.IndexID, _ = rowcodec.DecodeIndexID([]byte(strings.TrimPrefix(w.lock.key, uniqueLockPrefix)))
	}
	return wait
}

// listBlockers returns the sessions that hold a conflicting mode, or else that of the first conflicting request in the queue.
func (w *waiter) listBlockers() (blockers []*Session) {
	blockers = slices.Clone(w.readers)
	conflicts := w.mode.getConflicts()
	for _, h := range w.lock.holders {
		if h.scope.session != w.scope.session && h.modes&conflicts != 0 {
			blockers = append(blockers, h.scope.session)
		}
	}
	for _, earlier := range w.lock.waiters {
		if earlier == w || len(blockers) > 0 {
			break
		}
		if earlier.mode&conflicts != 0 {
			blockers = append(blockers, earlier.scope.session)
		}
	}
	return blockers
}

// ListLockWaits returns the current waits in the order of their sessions' IDs, or commit.ErrNotLeader.
func (m *Manager) ListLockWaits() (waits []LockWait, _ error) {
	table, err := m.getLockTable()
	if err != nil {
		return nil, err
	}
	table.mutex.Lock()
	for _, w := range table.waiting {
		for _, blocker := range w.listBlockers() {
			waits = append(waits, w.describeWait(blocker))
		}
		if len(waits) >= maxListedWaitCount {
			waits = waits[:maxListedWaitCount]
			break
		}
	}
	table.mutex.Unlock()
	slices.SortStableFunc(waits, func(left, right LockWait) int {
		return cmp.Compare(left.Requester.SessionID, right.Requester.SessionID)
	})
	return waits, nil
}

func (w *waiter) countWait() {
	if counters := &w.scope.session.manager.lockCounters; w.lock.getKind().IsDataLock() {
		counters.RowWaitCount.Add(1)
		duration := time.Since(w.startedAt)
		counters.RowWaitMicroseconds.Add(uint64(duration.Microseconds()))
		w.scope.session.lockWaitNanoseconds.Add(int64(duration))
	}
}

// TakeLockWaitDuration returns how long s has waited for row and gap locks since the last call.
func (s *Session) TakeLockWaitDuration() time.Duration {
	return time.Duration(s.lockWaitNanoseconds.Swap(0))
}

// reportDeadlock requires that each waiter of path waits for the next, and the last for the first.
func reportDeadlock(path []*waiter, victim *waiter) {
	manager := victim.scope.session.manager
	manager.lockCounters.DeadlockCount.Add(1)
	observe := manager.deadlockObserver.Load()
	if observe == nil {
		return
	}
	cycle, victimIndex := make([]LockWait, len(path)), slices.Index(path, victim)
	for i := range cycle {
		cycle[i] = path[(victimIndex+i)%len(path)].describeWait(path[(victimIndex+i+1)%len(path)].scope.session)
	}
	(*observe)(cycle)
}
