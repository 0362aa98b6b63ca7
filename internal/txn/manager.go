// Package txn runs client transactions with the semantics of InnoDB: snapshot reads on any node,
// and on the leader current reads and writes under row, gap and table locks.
//
// A transaction keeps its changes private until Commit, and releases its locks as soon as the commit
// is ordered. Later transactions may therefore read rows that are not committed yet; they are ordered
// after those rows, and wait for them before they answer a client.
//
// A Session, its Transaction and their cursors are used by one goroutine at a time.
package txn

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/transload/transload/internal/store/commit"
)

// Manager creates the sessions and transactions of one node. It is safe for concurrent use.
type Manager struct {
	pipeline *commit.Pipeline
	locks    atomic.Pointer[lockTable]
	memory   changeMemory
	// temporarySize is the bytes of all temporary tables.
	temporarySize  atomic.Int64
	temporaryLimit int64
	maxLockCount   int
	reads          readRegistry
	// peers is nil until SetPeers.
	peers atomic.Pointer[Peers]

	lockCounters     LockCounters
	deadlockObserver atomic.Pointer[func(cycle []LockWait)]
}

// NewManager returns the Manager of pipeline, which must have only one. Beyond memoryBudget bytes of uncommitted changes, transactions move to disk.
// Temporary tables may take twice as many.
func NewManager(pipeline *commit.Pipeline, memoryBudget int64) *Manager {
	return &Manager{pipeline: pipeline, memory: changeMemory{budget: memoryBudget, reloads: semaphore.NewWeighted(1)}, temporaryLimit: 2 * memoryBudget, maxLockCount: defaultMaxLockCount,
		reads: readRegistry{sessions: map[*Session]uint64{}}}
}

// getLockTable returns the lock table of the current epoch, or commit.ErrNotLeader.
func (m *Manager) getLockTable() (*lockTable, error) {
	for {
		// Loading the table before the epoch ensures that a table is never replaced by an older one.
		current := m.locks.Load()
		epoch, err := m.pipeline.Epoch()
		if err != nil {
			return nil, err
		}
		if current != nil && current.epoch == epoch {
			return current, nil
		}
		m.locks.CompareAndSwap(current, newLockTable(epoch))
	}
}

// GetWaiterCount returns the number of sessions that wait for a lock on this node.
func (m *Manager) GetWaiterCount() int {
	table, err := m.getLockTable()
	if err != nil {
		return 0
	}
	table.mutex.Lock()
	defer table.mutex.Unlock()
	return len(table.waiting)
}

// FindNamedLockOwner returns the ID of the session that holds a named lock, as IS_USED_LOCK does.
func (m *Manager) FindNamedLockOwner(ctx context.Context, name string) (sessionID uint64, isHeld bool, err error) {
	table, err := m.getLockTable()
	if err != nil {
		return 0, false, ConvertError(err)
	}
	table.inspectLock([]byte(getNamedLockKey(name)), func(l *lock) { sessionID, isHeld = l.holders[0].scope.session.id, true })
	return sessionID, isHeld, ConvertError(table.epoch.ConfirmLeadership(ctx))
}
