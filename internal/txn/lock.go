package txn

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/transload/transload/internal/base/admission"
	"github.com/transload/transload/internal/store/commit"
)

// The first bytes of lock keys other than storage keys. Keys from uniqueLockPrefix on belong to rows.
const (
	globalLockKey    = "\x00"
	tableLockPrefix  = "\x01"
	namedLockPrefix  = "\x02"
	uniqueLockPrefix = "\x03"
)

// lock grants requests in arrival order, except that a session that holds it already goes first, and
// that a free row goes to the request that blocks the most others; see promoteWaiter and addWaiter.
type lock struct {
	// key is empty and slot is nil for a lockScope.completion, which no lookup finds.
	key     string
	slot    *lockSlot
	shard   *lockShard
	holders []holder
	waiters []*waiter
	// countedWaiters is what the lock adds to the blockedCount of each holder.
	countedWaiters int
	// index is nil until the lock has had more than maxUnindexedHolderCount holders.
	index *holderIndex
	// firstHolder and shortKey are the storage of holders and key, if those fit.
	firstHolder [1]holder
	shortKey    [32]byte
}

type waiter struct {
	lock      *lock
	scope     *lockScope
	mode      modeSet
	isUpgrade bool
	// bypassCount is the number of later requests that were promoted while this one was first.
	bypassCount int
	// result has capacity 1. It receives nil when the lock is granted, or ErrDeadlock.
	result    chan error
	startedAt time.Time
	// readers are the sessions for which pollReaders waits, and readerWaits are their own requests.
	readers     []*Session
	readerWaits []*waiter
}

// lockScope is a set of locks that are released together. Scopes of one session never conflict.
// Other goroutines change it only under the table's mutex: blockedCount at any time, and held and predecessor while it waits or has spilled.
type lockScope struct {
	// chargedCount is the scope's part of lockTable.chargedCount.
	chargedCount atomic.Int64
	table        *lockTable
	session      *Session
	held         []*lock
	firstHeld    [8]*lock
	// heldCount is the length of held, for other goroutines.
	heldCount atomic.Int64
	// changeCount is the work that a rollback loses; a deadlock aborts the scope with the least.
	changeCount atomic.Int64
	// blockedCount is the number of requests that wait on the locks in held.
	blockedCount int
	// completion is held until the scope is released. Inserts wait on it for the scope's gap locks.
	completion *lock
	gapSets    []*gapSet
	intents    []intentReference
	// rowLockCount and gapCount count the locks since the last spill, and spilled is nil before the first. They need no mutex.
	rowLockCount, gapCount int
	spilled                *spilledLocks
	// longKeyWeight is what long keys since the last spill add to those counts.
	longKeyWeight int
	// spilledCount is the number of locks that have moved from held to spilled.
	spilledCount int
	// predecessor is the last commit that released a lock that conflicts with one of the scope, and future is the
	// scope's own commit. Either may be absent.
	predecessor  commitReference
	future       *commit.Future
	releaseMutex sync.Mutex
	// isGlobalReader is true while the scope is a part of table.globalReadLockCount.
	isGlobalReader bool
	// isRevoked is set before the stream of a migration writes despite the scope's locks.
	isRevoked atomic.Bool
	// period is that in which LockTables has granted the scope, or nil.
	period atomic.Pointer[commit.AccessPeriod]
}

func (s *lockScope) setHeld(held []*lock) {
	s.held = held
	s.heldCount.Store(int64(len(held)))
}

// addWaiter queues w. As in MySQL, an exclusive request for a table precedes the statements that wait to use it.
func (l *lock) addWaiter(w *waiter) {
	index := len(l.waiters)
	for w.mode == modeExclusive && strings.HasPrefix(l.key, tableLockPrefix) && index > 0 && l.waiters[index-1].mode < modeShared {
		index--
	}
	l.waiters = slices.Insert(l.waiters, index, w)
}

// updateBlockedCounts is called after l.waiters has changed.
func (l *lock) updateBlockedCounts() {
	if change := len(l.waiters) - l.countedWaiters; change != 0 {
		for _, h := range l.holders {
			h.scope.blockedCount += change
		}
		l.countedWaiters = len(l.waiters)
	}
}

// maxBypassCount bounds how often the oldest request of a row is passed over, so that none starves.
const maxBypassCount = 16

// promoteWaiter moves the request whose transaction blocks the most others to the front, as InnoDB's
// contention-aware scheduling does. In arrival order, the holder of one hot row waits through the whole
// queue of another, and both rows are idle for most of the time. The row must be free: the request is
// then granted at once, so the new order closes no cycle.
func (l *lock) promoteWaiter() {
	best := 0
	for i, w := range l.waiters {
		if w.scope.blockedCount > l.waiters[best].scope.blockedCount {
			best = i
		}
	}
	if best > 0 && l.waiters[0].bypassCount < maxBypassCount {
		l.waiters[0].bypassCount++
		promoted := l.waiters[best]
		copy(l.waiters[1:], l.waiters[:best])
		l.waiters[0] = promoted
	}
}

// grant identifies an acquisition, so that it can be undone. The zero value changed nothing.
type grant struct {
	lock     *lock
	previous modeSet
}

// acquire locks key for the scope. A timeout of 0 returns ErrLockNotAvailable instead of waiting.
func (s *lockScope) acquire(ctx context.Context, key []byte, mode modeSet, timeout time.Duration) (grant, error) {
	shard, slot := s.table.locateKey(key)
	if granted, isGranted := s.acquireUncontended(shard, slot, key, mode); isGranted {
		return granted, nil
	}
	spilledHolders, err := s.lockTableForKey(key, mode)
	if err != nil {
		return grant{}, err
	}
	if len(spilledHolders) > 0 && timeout <= 0 {
		s.table.mutex.Unlock()
		return grant{}, ErrLockNotAvailable
	}
	shard.mutex.Lock()
	l := shard.getLock(key, slot)
	for _, h := range spilledHolders {
		l.addSpilledHolder(h.scope, h.modes)
	}
	return s.acquireAndUnlock(ctx, l, mode, timeout)
}

// acquireUncontended is tryAcquire without the table's mutex. It does nothing if the lock has waiters or may be spilled.
func (s *lockScope) acquireUncontended(shard *lockShard, slot *lockSlot, key []byte, mode modeSet) (_ grant, isGranted bool) {
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if spills := s.table.spills.Load(); spills != nil && len(*spills) > 0 {
		return grant{}, false
	}
	if l := shard.getLock(key, slot); len(l.waiters) == 0 {
		return s.tryAcquire(l, mode)
	}
	return grant{}, false
}

// tryAcquire grants mode, unless the request must wait. The grant is then that of a successful wait.
func (s *lockScope) tryAcquire(l *lock, mode modeSet) (_ grant, isGranted bool) {
	result := grant{lock: l}
	if index := l.findHolder(s); index >= 0 {
		if result.previous = l.holders[index].modes; result.previous.covers(mode) {
			return grant{}, true
		}
	}
	conflicts := mode.getConflicts()
	if l.hasConflictingHolder(s.session, conflicts) ||
		slices.ContainsFunc(l.waiters, func(w *waiter) bool { return w.mode&conflicts != 0 }) && !l.isHeldBy(s.session) {
		return result, false
	}
	l.addHolder(s, mode)
	return result, true
}

// acquireAndUnlock is entered with the mutexes of the table and of l's shard held, and returns without them.
func (s *lockScope) acquireAndUnlock(ctx context.Context, l *lock, mode modeSet, timeout time.Duration) (grant, error) {
	table := s.table
	result, isGranted := s.tryAcquire(l, mode)
	if isGranted || timeout <= 0 {
		l.shard.mutex.Unlock()
		table.mutex.Unlock()
		if !isGranted {
			return grant{}, ErrLockNotAvailable
		}
		return result, nil
	}
	w := &waiter{lock: l, scope: s, mode: mode, isUpgrade: l.isHeldBy(s.session), result: make(chan error, 1), startedAt: time.Now()}
	l.addWaiter(w)
	l.updateBlockedCounts()
	l.shard.mutex.Unlock()
	table.waiting[s.session] = w
	table.resolveDeadlocks(w)
	table.mutex.Unlock()
	if err := table.waitForGrant(ctx, w, timeout); err != nil {
		return grant{}, err
	}
	return result, nil
}

func (t *lockTable) waitForGrant(ctx context.Context, w *waiter, timeout time.Duration) (err error) {
	defer w.countWait()
	w.scope.session.SetTermProof(commit.TermProof{})
	admission.ReleaseSlot(ctx)
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case err := <-w.result:
		return err
	case <-timer.C:
		err = ErrLockWaitTimeout
	case <-ctx.Done():
		err = context.Cause(ctx)
	case <-t.epoch.Context().Done():
		err = commit.ErrNotLeader
	}
	t.mutex.Lock()
	if t.waiting[w.scope.session] == w {
		t.cancelWait(w, err)
	}
	t.mutex.Unlock()
	return <-w.result
}

// cancelWait requires t.mutex.
func (t *lockTable) cancelWait(w *waiter, err error) {
	w.lock.shard.mutex.Lock()
	defer w.lock.shard.mutex.Unlock()
	w.lock.waiters = slices.DeleteFunc(w.lock.waiters, func(other *waiter) bool { return other == w })
	delete(t.waiting, w.scope.session)
	w.result <- err
	t.grantWaiters(w.lock)
}

// grantWaiters grants every request that has become possible, and forgets an unused lock.
func (t *lockTable) grantWaiters(l *lock) {
	if len(l.holders) == 0 && l.key >= uniqueLockPrefix {
		l.promoteWaiter()
	}
	// queued holds the modes of the earlier requests that still wait.
	var queued modeSet
	l.waiters = slices.DeleteFunc(l.waiters, func(w *waiter) bool {
		conflicts := w.mode.getConflicts()
		if (w.isUpgrade || queued&conflicts == 0) && !l.hasConflictingHolder(w.scope.session, conflicts) {
			l.addHolder(w.scope, w.mode)
			delete(t.waiting, w.scope.session)
			w.result <- nil
			return true
		}
		queued |= w.mode
		return false
	})
	l.updateBlockedCounts()
	if len(l.holders)+len(l.waiters) == 0 {
		l.unregister()
	}
}

// setModes replaces the modes that the scope holds on l; 0 releases it. The caller holds the mutexes of changeLock
// and maintains s.held.
func (s *lockScope) setModes(l *lock, modes modeSet) {
	index := l.findHolder(s)
	if s.future != nil && l.slot != nil {
		l.slot.history.recordRelease(l.holders[index].modes, s.future)
	}
	if l.setHolderModes(index, modes); modes == 0 {
		l.removeHolder(index)
	}
	s.table.grantWaiters(l)
}

// revert undoes an acquisition, but keeps the modes of retained.
func (s *lockScope) revert(g grant, retained modeSet) {
	if g.lock == nil {
		return
	}
	s.changeLock(g.lock, func() {
		index := g.lock.findHolder(s)
		if index < 0 {
			return
		}
		modes := g.previous | retained | g.lock.holders[index].spilledModes
		for i := len(s.held) - 1; modes == 0 && i >= 0; i-- {
			if s.held[i] == g.lock {
				s.setHeld(slices.Delete(s.held, i, i+1))
				break
			}
		}
		s.setModes(g.lock, modes)
	})
}

// release releases all locks of the scope, which can then be used again. Concurrent calls are safe.
func (s *lockScope) release() {
	s.releaseMutex.Lock()
	defer s.releaseMutex.Unlock()
	// Intents go before the row locks: a scan that meets an intent waits for its row's lock.
	s.removeIntents()
	s.removeGaps()
	if s.spilled != nil {
		defer s.spilled.close()
		s.releaseSpill()
	}
	// Releasing in reverse order keeps each table's lock until its rows are released.
	for _, l := range slices.Backward(s.held) {
		s.changeLock(l, func() { s.setModes(l, 0) })
	}
	s.setHeld(nil)
	clear(s.firstHeld[:])
	s.completion, s.rowLockCount, s.gapCount, s.longKeyWeight = nil, 0, 0, 0
	if s.chargedCount.Load() != 0 {
		s.chargeLocks(0)
	}
	if s.isGlobalReader {
		s.isGlobalReader = false
		s.table.globalReadLockCount.Add(-1)
	}
}
