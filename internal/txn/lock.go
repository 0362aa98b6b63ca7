package txn

import (
	"context"
	"runtime"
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

// lockTable holds all locks of one epoch. They vanish with it, and so does every transaction that
// relied on them.
type lockTable struct {
	epoch *commit.Epoch
	// mutex also protects every lock, lockScope and tableLocks.
	mutex latch
	locks map[string]*lock
	// waiting holds the request that each blocked session waits for.
	waiting map[*Session]*waiter
	// remoteReaders holds the sessions of the running calls of AcquireReadLocks, by ID.
	remoteReaders    map[uint64]*Session
	releaseHistories [releaseHistoryCount]releaseHistory

	// The fields below need no mutex. tables maps table IDs to *tableLocks.
	tables sync.Map
	// spills is replaced, under the mutex, whenever locks have moved to the disk or were released there.
	spills atomic.Pointer[[]*spilledLocks]
	// globalReadLockCount counts the scopes that hold the global read lock or wait for it.
	globalReadLockCount atomic.Int64
}

// lock grants requests in arrival order, except that a session that holds it already goes first, and
// that a free row goes to the request that blocks the most others; see promoteWaiter and addWaiter.
type lock struct {
	// key is empty and history is nil for a lockScope.completion, which is not in the table.
	key     string
	history *releaseHistory
	holders []holder
	waiters []*waiter
	// countedWaiters is what the lock adds to the blockedCount of each holder.
	countedWaiters int
	firstHolder    [1]holder
}

type holder struct {
	scope *lockScope
	modes modeSet
	// spilledModes are those of modes that the scope also holds on disk, so that revert must keep them.
	spilledModes modeSet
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
type lockScope struct {
	table   *lockTable
	session *Session
	held    []*lock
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
	// scope's own commit. Either may be nil.
	predecessor, future *commit.Future
	// isGlobalReader is true while the scope is a part of table.globalReadLockCount.
	isGlobalReader bool
	// isRevoked is set before the stream of a migration writes despite the scope's locks.
	isRevoked atomic.Bool
	// period is that in which LockTables has granted the scope, or nil.
	period atomic.Pointer[commit.AccessPeriod]
}

func (l *lock) findHolder(scope *lockScope) int {
	return slices.IndexFunc(l.holders, func(h holder) bool { return h.scope == scope })
}

// getHeldModes returns the modes that session holds, and those that other sessions hold.
func (l *lock) getHeldModes(session *Session) (own, others modeSet) {
	for _, h := range l.holders {
		if h.scope.session == session {
			own |= h.modes
		} else {
			others |= h.modes
		}
	}
	return own, others
}

func (l *lock) addHolder(scope *lockScope, mode modeSet) {
	if l.history != nil {
		scope.predecessor = commit.SelectLater(scope.predecessor, l.history.findPredecessor(mode))
	}
	l.addModes(scope, mode)
}

func (l *lock) addModes(scope *lockScope, mode modeSet) {
	if index := l.findHolder(scope); index >= 0 {
		l.holders[index].modes |= mode
		return
	}
	if l.holders == nil {
		l.holders = l.firstHolder[:0]
	}
	l.holders = append(l.holders, holder{scope: scope, modes: mode})
	scope.held = append(scope.held, l)
	scope.blockedCount += l.countedWaiters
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
	spilledHolders, err := s.lockTableForKey(key, mode)
	if err != nil {
		return grant{}, err
	}
	if len(spilledHolders) > 0 && timeout <= 0 {
		s.table.mutex.Unlock()
		return grant{}, ErrLockNotAvailable
	}
	l := s.table.getLock(key)
	for _, h := range spilledHolders {
		l.addSpilledHolder(h.scope, h.modes)
	}
	return s.acquireAndUnlock(ctx, l, mode, timeout)
}

// getLock adds the lock of key if there is none. The caller holds the mutex, and adds a holder or waiter.
func (t *lockTable) getLock(key []byte) *lock {
	l := t.locks[string(key)]
	if l == nil {
		l = &lock{key: string(key), history: t.getReleaseHistory(key)}
		t.locks[l.key] = l
	}
	return l
}

// acquireAndUnlock is entered with the table's mutex held, and returns without it.
func (s *lockScope) acquireAndUnlock(ctx context.Context, l *lock, mode modeSet, timeout time.Duration) (grant, error) {
	table, result := s.table, grant{lock: l}
	if index := l.findHolder(s); index >= 0 {
		if result.previous = l.holders[index].modes; result.previous.covers(mode) {
			table.mutex.Unlock()
			return grant{}, nil
		}
	}
	own, others := l.getHeldModes(s.session)
	conflicts := mode.getConflicts()
	if others&conflicts == 0 && (own != 0 || !slices.ContainsFunc(l.waiters, func(w *waiter) bool { return w.mode&conflicts != 0 })) {
		l.addHolder(s, mode)
		table.mutex.Unlock()
		return result, nil
	}
	if timeout <= 0 {
		table.mutex.Unlock()
		return grant{}, ErrLockNotAvailable
	}
	w := &waiter{lock: l, scope: s, mode: mode, isUpgrade: own != 0, result: make(chan error, 1), startedAt: time.Now()}
	l.addWaiter(w)
	l.updateBlockedCounts()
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

func (t *lockTable) cancelWait(w *waiter, err error) {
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
		if w.isUpgrade || queued&conflicts == 0 {
			if _, others := l.getHeldModes(w.scope.session); others&conflicts == 0 {
				l.addHolder(w.scope, w.mode)
				delete(t.waiting, w.scope.session)
				w.result <- nil
				return true
			}
		}
		queued |= w.mode
		return false
	})
	l.updateBlockedCounts()
	if len(l.holders)+len(l.waiters) == 0 {
		delete(t.locks, l.key)
	}
}

// setModes replaces the modes that the scope holds on l; 0 releases it. The caller holds the mutex
// and maintains s.held.
func (s *lockScope) setModes(l *lock, modes modeSet) {
	index := l.findHolder(s)
	if s.future != nil && l.history != nil {
		l.history.recordRelease(l.holders[index].modes, s.future)
	}
	if l.holders[index].modes = modes; modes == 0 {
		last := len(l.holders) - 1
		l.holders[index], l.holders[last] = l.holders[last], holder{}
		l.holders = l.holders[:last]
		s.blockedCount -= l.countedWaiters
	}
	s.table.grantWaiters(l)
}

// revert undoes an acquisition, but keeps the modes of retained.
func (s *lockScope) revert(g grant, retained modeSet) {
	if g.lock == nil {
		return
	}
	s.table.mutex.Lock()
	defer s.table.mutex.Unlock()
	index := g.lock.findHolder(s)
	if index < 0 {
		return
	}
	modes := g.previous | retained | g.lock.holders[index].spilledModes
	for i := len(s.held) - 1; modes == 0 && i >= 0; i-- {
		if s.held[i] == g.lock {
			s.held = slices.Delete(s.held, i, i+1)
			break
		}
	}
	s.setModes(g.lock, modes)
}

// releaseBatchSize bounds the time for which a large release blocks other sessions.
const releaseBatchSize = 1024

// yieldPeriodically lets other sessions take the mutex, which the caller holds, once in releaseBatchSize iterations.
func (t *lockTable) yieldPeriodically(iteration int) {
	if iteration%releaseBatchSize == releaseBatchSize-1 {
		t.mutex.Unlock()
		runtime.Gosched()
		t.mutex.Lock()
	}
}

// release releases all locks of the scope, which can then be used again.
func (s *lockScope) release() {
	if s.spilled != nil {
		defer s.spilled.close()
	}
	s.table.mutex.Lock()
	defer s.table.mutex.Unlock()
	// Intents go before the row locks: a scan that meets an intent waits for its row's lock.
	s.removeIntents()
	for _, gaps := range s.gapSets {
		table := gaps.table
		table.gaps = slices.DeleteFunc(table.gaps, func(other *gapSet) bool { return other == gaps })
		table.lastGapCommit = commit.SelectLater(table.lastGapCommit, s.future)
	}
	if s.spilled != nil {
		s.releaseSpill()
	}
	// Releasing in reverse order keeps each table's lock until its rows are released.
	for i, l := range slices.Backward(s.held) {
		s.setModes(l, 0)
		s.table.yieldPeriodically(i)
	}
	s.held, s.gapSets, s.completion = nil, nil, nil
	s.rowLockCount, s.gapCount, s.longKeyWeight, s.spilledCount = 0, 0, 0, 0
	if s.isGlobalReader {
		s.isGlobalReader = false
		s.table.globalReadLockCount.Add(-1)
	}
}
