package txn

import (
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/cpu"

	"github.com/transload/transload/internal/store/commit"
)

// A lock changes only under the mutex of its shard. While it has waiters, and to get the first, it changes only under the table's mutex
// too. That mutex alone therefore fixes the whole wait-for graph, and a request that meets no other does not take it.
//
// The order of mutexes is tableLocks.mutex, lockTable.mutex, lockShard.mutex, with at most one of each. See journal/lock-table.md.

const lockShardCount = 256

// lockTable holds all locks of one epoch. They vanish with it, and so does every transaction that
// relied on them.
type lockTable struct {
	// chargedCount is about the number of locks that large transactions hold in memory.
	chargedCount atomic.Int64
	epoch        *commit.Epoch
	// tables maps table IDs to *tableLocks.
	tables sync.Map
	// spills is replaced, under mutex, whenever locks have moved to the disk or were released there.
	spills atomic.Pointer[[]*spilledLocks]
	// globalReadLockCount counts the scopes that hold the global read lock or wait for it.
	globalReadLockCount atomic.Int64

	shards [lockShardCount]lockShard
	// Each of slots is protected by the shard that locateSlot returns with it.
	slots [releaseHistoryCount]lockSlot

	// mutex protects the fields below, and every waiter.
	mutex latch
	// waiting holds the request that each blocked session waits for.
	waiting map[*Session]*waiter
	// remoteReaders holds the sessions of the running calls of AcquireReadLocks, by ID.
	remoteReaders map[uint64]*Session
	readWatches   []*readWatch
}

// lockShard holds the locks of a part of the keys, by their hash.
type lockShard struct {
	_     cpu.CacheLinePad
	mutex latch
	// locks has the named locks, and those whose slot was occupied.
	locks map[string]*lock
}

// lockSlot is what the keys with one hash share. Most requests read nothing else.
type lockSlot struct {
	// inlineLock may be nil. overflowCount counts the slot's locks in lockShard.locks.
	inlineLock    *lock
	overflowCount int
	history       releaseHistory
}

func newLockTable(epoch *commit.Epoch) *lockTable {
	t := &lockTable{epoch: epoch, mutex: newLatch(), waiting: map[*Session]*waiter{}, remoteReaders: map[uint64]*Session{}}
	for i := range t.shards {
		t.shards[i] = lockShard{mutex: newLatch(), locks: map[string]*lock{}}
	}
	return t
}

func (t *lockTable) locateKey(key []byte) (*lockShard, *lockSlot) {
	return t.locateSlot(getHistoryIndex(key))
}

func (t *lockTable) locateSlot(historyIndex uint64) (*lockShard, *lockSlot) {
	return &t.shards[historyIndex%lockShardCount], &t.slots[historyIndex]
}

// newUnlistedLock returns a lock that no lookup finds. keyPrefix, which is not a whole key, determines its LockKind.
func (t *lockTable) newUnlistedLock(keyPrefix string) *lock {
	return &lock{key: keyPrefix, shard: &t.shards[0]}
}

// findLock returns the lock of key, or nil. The caller holds s.mutex.
func (s *lockShard) findLock(key []byte, slot *lockSlot) *lock {
	switch {
	case slot.inlineLock != nil && slot.inlineLock.key == string(key):
		return slot.inlineLock
	case slot.overflowCount == 0:
		return nil
	}
	return s.locks[string(key)]
}

// getLock adds the lock of key if there is none. The caller holds s.mutex, and adds a holder or waiter.
func (s *lockShard) getLock(key []byte, slot *lockSlot) *lock {
	l := s.findLock(key, slot)
	if l != nil {
		return l
	}
	if l = (&lock{shard: s, slot: slot}); len(key) > len(l.shortKey) {
		l.key = string(key)
	} else {
		l.key = unsafe.String(&l.shortKey[0], copy(l.shortKey[:], key))
	}
	if slot.inlineLock == nil && !strings.HasPrefix(l.key, namedLockPrefix) {
		slot.inlineLock = l
	} else {
		s.locks[l.key] = l
		slot.overflowCount++
	}
	return l
}

// unregister undoes getLock, if l is still registered. The caller holds the mutex of its shard.
func (l *lock) unregister() {
	switch {
	case l.slot == nil:
	case l.slot.inlineLock == l:
		l.slot.inlineLock = nil
	case l.shard.locks[l.key] == l:
		delete(l.shard.locks, l.key)
		l.slot.overflowCount--
	}
}

// inspectLock calls inspect with the lock of key, if that has a holder, under the mutex of its shard.
func (t *lockTable) inspectLock(key []byte, inspect func(*lock)) {
	shard, slot := t.locateKey(key)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if l := shard.findLock(key, slot); l != nil && len(l.holders) > 0 {
		inspect(l)
	}
}

// visitShards calls visit with each shard, under its mutex.
func (t *lockTable) visitShards(visit func(*lockShard)) {
	for i := range t.shards {
		t.shards[i].mutex.Lock()
		visit(&t.shards[i])
		t.shards[i].mutex.Unlock()
	}
}

// changeLock calls change under the mutexes that a change of the holders of l, and of s.held, requires.
func (s *lockScope) changeLock(l *lock, change func()) {
	l.shard.mutex.Lock()
	if len(l.waiters) > 0 || s.spilled != nil {
		l.shard.mutex.Unlock()
		s.table.mutex.Lock()
		defer s.table.mutex.Unlock()
		l.shard.mutex.Lock()
	}
	defer l.shard.mutex.Unlock()
	change()
}

// releaseBatchSize bounds the time for which a large transaction blocks other sessions.
const releaseBatchSize = 1024

// yieldPeriodically lets other sessions take l, which the caller holds, once in releaseBatchSize iterations.
func (l *latch) yieldPeriodically(iteration int) {
	if iteration%releaseBatchSize == releaseBatchSize-1 {
		l.Unlock()
		runtime.Gosched()
		l.Lock()
	}
}
