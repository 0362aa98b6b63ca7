package txn

import (
	"bytes"
	"cmp"
	"sort"

	"github.com/transload/transload/internal/store/storage"
)

// lockRun holds row locks of one mode and index, in ascending order of their keys. A large scan appends to it instead of creating a
// lock for each row. Other scopes treat them as spilled locks. The table's mutex protects it, but its scope may read it without.
type lockRun struct {
	mode modeSet
	// keys is the concatenation of the keys, and ends has the end offset of each.
	keys []byte
	ends []int
}

func (r *lockRun) getKey(index int) []byte {
	if index == 0 {
		return r.keys[:r.ends[0]]
	}
	return r.keys[r.ends[index-1]:r.ends[index]]
}

func (r *lockRun) canAppend(key []byte, mode modeSet) bool {
	if len(r.ends) == 0 {
		return true
	}
	last := r.getKey(len(r.ends) - 1)
	return mode == r.mode && bytes.Compare(last, key) < 0 && bytes.HasPrefix(key, last[:boundsPrefixSize-len(sharedRowKind)])
}

func (r *lockRun) hasConflict(key []byte, requested modeSet) bool {
	_, found := sort.Find(len(r.ends), func(index int) int { return bytes.Compare(key, r.getKey(index)) })
	return found && requested.getConflicts()&r.mode != 0
}

// appendRunHolders appends the other sessions' scopes whose runs conflict with a request. The caller holds the mutex.
func (s *lockScope) appendRunHolders(holders []holder, key []byte, requested modeSet) []holder {
	if spills := s.table.spills.Load(); spills != nil {
		for _, spilled := range *spills {
			if spilled.scope.session != s.session && spilled.run.hasConflict(key, requested) {
				holders = append(holders, holder{scope: spilled.scope, modes: spilled.run.mode})
			}
		}
	}
	return holders
}

// lockInRun locks the row at key until the scope is released. It does nothing unless the scope has spilled, key continues its run,
// and no other lock of the row is in the way. A run of maxLength locks moves to the disk.
func (s *lockScope) lockInRun(key []byte, mode modeSet, maxLength int) (isLocked bool, err error) {
	if s.spilled == nil || !s.spilled.run.canAppend(key, mode) {
		return false, nil
	}
	run := &s.spilled.run
	spilledHolders, err := s.lockTableForKey(key, mode)
	if err != nil {
		return false, err
	}
	historyIndex := getHistoryIndex(key)
	shard, slot := s.table.locateSlot(historyIndex)
	shard.mutex.Lock()
	if isLocked = len(spilledHolders) == 0 && shard.findLock(key, slot) == nil; isLocked {
		s.predecessor.advanceTo(slot.history.findPredecessor(mode))
		s.spilled.historyModes[historyIndex] |= mode
		run.mode, run.keys = mode, append(run.keys, key...)
		run.ends = append(run.ends, len(run.keys))
		s.spilledCount++
	}
	shard.mutex.Unlock()
	s.table.mutex.Unlock()
	if max(len(run.ends), len(run.keys)/keyBytesPerLock) >= maxLength {
		err = wrapSpillError(s.storeRun())
	}
	return isLocked, err
}

// storeRun moves the scope's run to the disk.
func (s *lockScope) storeRun() error {
	run := &s.spilled.run
	if len(run.ends) == 0 {
		return nil
	}
	kind := getRowKind(run.mode)
	s.spilled.mutex.Lock()
	s.spilled.extendBounds(kind+string(run.getKey(0)), kind+string(run.getKey(len(run.ends)-1)))
	s.spilled.mutex.Unlock()
	err := s.spilled.scratch.WriteAscending(func(output storage.Writer) (err error) {
		storedKey := []byte(kind)
		for index := range run.ends {
			storedKey = append(storedKey[:len(kind)], run.getKey(index)...)
			err = cmp.Or(err, output.Set(storedKey, nil))
		}
		return err
	})
	if err != nil {
		return err
	}
	s.table.mutex.Lock()
	defer s.table.mutex.Unlock()
	s.publishSpill()
	run.keys, run.ends = run.keys[:0], run.ends[:0]
	return nil
}
