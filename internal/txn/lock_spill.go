package txn

import (
	"maps"
	"slices"
	"strings"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/store/storage"
)

// A scope with too many locks moves them to its spilledLocks, which every request of another scope consults. A lock is first
// stored, then announced by a new lockTable.spills, and only then removed from memory. A request that has probed the current
// lockTable.spills and holds the mutex of the locks in memory therefore sees every lock, and nothing reads the disk under a mutex.

const (
	// defaultMaxLockCount is the number of row locks, intents and gaps that one transaction keeps in memory.
	defaultMaxLockCount = 50_000
	// Each keyBytesPerLock bytes of a key count as a further lock.
	keyBytesPerLock = 128
	// The locks of all transactions, at lockSize bytes each, may take lockMemoryFactor times the budget of their changes.
	// A transaction counts them, and spills them if they exceed that, after every lockChargeStep locks.
	lockSize, lockMemoryFactor, lockChargeStep = 200, 2, 4096
	// Every lock request probes every spill. With maxEarlySpillCount of them, locks stay in memory up to twice that limit.
	maxEarlySpillCount = 4
	// recentLockCount is the number of newest row locks that stay in memory, where a statement can still release them.
	recentLockCount = 64
)

// lockAfterProbe locks mutex, and returns the results of probe for the spilled locks of the other sessions
// for which it reports a conflict. After an error the mutex is not held.
func lockAfterProbe[T any](s *lockScope, mutex *latch, probe func(*spilledLocks) (conflict T, found bool, err error)) ([]T, error) {
	for {
		var conflicts []T
		spills := s.table.spills.Load()
		for i := 0; spills != nil && i < len(*spills); i++ {
			if (*spills)[i].scope.session == s.session {
				continue
			}
			if conflict, found, err := probe((*spills)[i]); err != nil {
				return nil, err
			} else if found {
				conflicts = append(conflicts, conflict)
			}
		}
		if mutex.Lock(); s.table.spills.Load() == spills {
			return conflicts, nil
		}
		mutex.Unlock()
	}
}

// lockTableForKey is lockAfterProbe for the spilled row locks that conflict with mode on key.
func (s *lockScope) lockTableForKey(key []byte, mode modeSet) ([]holder, error) {
	spilledHolders, err := lockAfterProbe(s, &s.table.mutex, func(spilled *spilledLocks) (holder, bool, error) {
		modes, err := spilled.findConflictingMode(key, mode)
		return holder{scope: spilled.scope, modes: modes}, modes != 0, err
	})
	if err != nil {
		return nil, err
	}
	return s.appendRunHolders(spilledHolders, key, mode), nil
}

// publishSpill replaces the table's list of spilled locks with one that has the current s.spilled. The caller holds the mutex.
func (s *lockScope) publishSpill() {
	var spills []*spilledLocks
	if current := s.table.spills.Load(); current != nil {
		spills = slices.DeleteFunc(slices.Clone(*current), func(spilled *spilledLocks) bool { return spilled.scope == s })
	}
	if s.spilled != nil {
		spills = append(spills, s.spilled)
	}
	s.table.spills.Store(&spills)
}

// spillLocksIfLarge bounds the memory of the transaction's locks.
func (t *Transaction) spillLocksIfLarge() error {
	s, maxCount := t.scope, t.manager.maxLockCount
	count := s.rowLockCount + len(s.intents) + s.gapCount + s.longKeyWeight
	if count < maxCount {
		if count < int(s.chargedCount.Load())+lockChargeStep {
			return nil
		}
		limit := max(lockMemoryFactor*t.manager.memory.budget, 2*defaultMaxLockCount*lockSize)
		size, spills := s.chargeLocks(count)*lockSize, s.table.spills.Load()
		maySpill := s.spilled != nil || spills == nil || len(*spills) < maxEarlySpillCount
		switch {
		case size > 2*limit && !maySpill:
			return sqlerror.New(sqlerror.CapacityExceeded, "Memory capacity of %d bytes for the locks of this node's transactions exceeded", 2*limit)
		case size <= limit || !maySpill:
			return nil
		}
	}
	s.chargeLocks(0)
	return wrapSpillError(s.spillLocks(min(recentLockCount, maxCount/2)))
}

// chargeLocks sets the scope's part of lockTable.chargedCount to count, and returns that sum.
func (s *lockScope) chargeLocks(count int) int64 {
	return s.table.chargedCount.Add(int64(count) - s.chargedCount.Swap(int64(count)))
}

// spillLocks moves all gaps and intents, and the row locks except the last retainedCount, to the disk.
func (s *lockScope) spillLocks(retainedCount int) error {
	table := s.table
	if s.spilled == nil {
		scratch, err := storage.OpenScratch(table.epoch.NewFilePath(), minimumSpillMemory)
		if err != nil {
			return err
		}
		s.spilled = &spilledLocks{scope: s, scratch: scratch, bounds: map[string]keyBounds{}}
	}
	// The locks in memory did not continue the run, so an empty one may serve the next.
	if err := s.storeRun(); err != nil {
		return err
	}
	table.mutex.Lock()
	// Other scopes only append to s.held.
	candidates := s.held[:max(len(s.held)-retainedCount, 0)]
	modes := make([]modeSet, len(candidates))
	for i, l := range candidates {
		l.shard.mutex.Lock()
		modes[i] = l.holders[l.findHolder(s)].modes
		l.shard.mutex.Unlock()
		table.mutex.yieldPeriodically(i)
	}
	table.mutex.Unlock()
	if err := s.storeLocks(candidates, modes); err != nil {
		return err
	}

	table.mutex.Lock()
	s.publishSpill()
	table.mutex.Unlock()
	s.removeIntents()
	for _, gaps := range s.gapSets {
		gaps.table.mutex.Lock()
		gaps.ends.Clear()
		gaps.points.Clear()
		gaps.table.mutex.Unlock()
	}

	table.mutex.Lock()
	defer table.mutex.Unlock()
	var retained []*lock
	for i, l := range candidates {
		l.shard.mutex.Lock()
		if l.key < uniqueLockPrefix {
			retained = append(retained, l)
		} else if len(l.waiters) > 0 {
			retained = append(retained, l)
			l.addSpilledHolder(s, modes[i])
		} else {
			s.setModes(l, 0)
			s.spilledCount++
		}
		l.shard.mutex.Unlock()
		table.mutex.yieldPeriodically(i)
	}
	table.visitShards(func(shard *lockShard) {
		// A map never shrinks, and each lookup in a large one misses the processor's cache.
		if len(shard.locks) <= releaseBatchSize/lockShardCount {
			shard.locks = maps.Collect(maps.All(shard.locks))
		}
	})
	s.setHeld(append(retained, s.held[len(candidates):]...))
	s.rowLockCount, s.gapCount, s.longKeyWeight = 0, 0, 0
	return nil
}

// storeLocks writes the row locks among held, which the scope holds in modes, and its intents and gaps.
func (s *lockScope) storeLocks(held []*lock, modes []modeSet) error {
	entries := make([]spilledEntry, 0, len(held)+len(s.intents))
	for i, l := range held {
		if l.key >= uniqueLockPrefix {
			entries = append(entries, spilledEntry{key: getRowKind(modes[i]) + l.key})
			s.spilled.historyModes[getHistoryIndex([]byte(l.key))] |= modes[i]
		}
		if strings.HasPrefix(l.key, uniqueLockPrefix) {
			if s.spilled.valueLocks == nil {
				s.spilled.valueLocks = newKeyFilter(minimumSpillMemory)
			}
			s.spilled.valueLocks.addKey([]byte(l.key))
		}
	}
	for _, reference := range s.intents {
		entries = append(entries, spilledEntry{intentKind + reference.key, string(reference.primaryKey)})
	}
	if s.spilled.completion == nil {
		s.spilled.completion = s.completion
	}
	var allGaps gapSet
	for _, gaps := range s.gapSets {
		for start, end := range gaps.ends.Scan {
			allGaps.addRange(start, end)
		}
		for point := range gaps.points.Scan {
			entries = append(entries, spilledEntry{key: gapPointKind + point})
		}
	}
	if err := s.spilled.addEntries(entries); err != nil {
		return err
	}
	return s.spilled.addGaps(&allGaps)
}

// addSpilledHolder restores a spilled lock in memory, so that a request can wait for it. The caller holds the mutex.
func (l *lock) addSpilledHolder(scope *lockScope, modes modeSet) {
	l.addModes(scope, modes)
	l.holders[l.findHolder(scope)].spilledModes |= modes
}

// releaseSpill releases the spilled locks, which the caller then closes.
func (s *lockScope) releaseSpill() {
	for index, modes := range &s.spilled.historyModes {
		shard, slot := s.table.locateSlot(uint64(index))
		shard.mutex.Lock()
		slot.history.recordRelease(modes, s.future)
		shard.mutex.Unlock()
	}
	s.table.mutex.Lock()
	defer s.table.mutex.Unlock()
	s.spilled, s.spilledCount = nil, 0
	s.publishSpill()
}
