package txn

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/transload/transload/internal/base/generic"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/storage"
	"github.com/transload/transload/internal/types/rowcodec"
)

// InnoDB's gap locks reach the entries beside the searched range. A search here only publishes its bounds as gap points, and an insert
// waits for a point from which no entry separates it. So an ascending search pays no seek, and a gap grows when its neighbor is deleted.
// No isolation level depends on points, so the check is not atomic with the insert.

// addGapPoint locks the gap between the last entry before key and the next one. InnoDB's gaps end at a partition, and all partitions
// share an index here, so a partitioned table gets no points.
func (s *lockScope) addGapPoint(state *tableState, key string) {
	if state.table.Partitioning != nil {
		return
	}
	state.locks.mutex.Lock()
	defer state.locks.mutex.Unlock()
	gaps := s.getGapSet(state.locks)
	s.gapCount -= gaps.points.Len()
	gaps.points.Insert(key)
	s.gapCount += gaps.points.Len()
}

// lockAdjacentGaps follows each step of the scan. key is the entry that it has locked, or empty at its end.
func (s *lockingScan) lockAdjacentGaps(key string) {
	previousKey := s.lastKey
	if s.lastKey = key; s.gapOrigin == "" || s.options.Wait == SkipLocked {
		return
	}
	switch {
	case previousKey != "" && key == "":
		s.lockGapAtBound(!s.options.Reverse, previousKey)
	case previousKey != "":
	case key != "" && !s.options.ChecksForeignKey:
		s.lockGapAtBound(s.options.Reverse, key)
	case key == "" && bytes.Compare(s.options.Lower, s.options.Upper) < 0:
		s.transaction.scope.addGapPoint(s.state, string(s.options.Lower))
	}
}

// lockEntryBelowRange follows the end of the range. A descending scan of InnoDB ends at the next entry, and locks the gap below that.
func (s *lockingScan) lockEntryBelowRange(ctx context.Context, hasRows bool) error {
	isEquality := bytes.Equal(rowcodec.AppendPrefixEnd(nil, s.options.Lower), s.options.Upper)
	if !s.options.Reverse || s.options.Wait == SkipLocked || s.table.Partitioning != nil || bytes.Compare(s.options.Lower, s.options.Upper) >= 0 ||
		isEquality && (!s.options.IsOnlyRange || s.options.MayAscendInMySQL || s.index.Unique && !s.isPrimary) {
		return nil
	}
	locksRow := s.locksRowBelowRange(isEquality, hasRows)
	indexStart, _ := rowcodec.IndexBounds(s.index.ID)
	if !locksRow && !s.locksLowerGaps() || bytes.Compare(indexStart, s.options.Lower) >= 0 {
		return nil
	}
	iterator, err := storage.OpenIterator(s.current, indexStart, s.options.Lower, true)
	if err != nil {
		return err
	}
	if !iterator.Next() {
		return iterator.Close()
	}
	if s.locksLowerGaps() {
		s.transaction.scope.addGapPoint(s.state, string(iterator.Key()))
	}
	primaryKey := bytes.Clone(iterator.Key())
	if !s.isPrimary {
		primaryKey, err = rowcodec.PrimaryKeyFromIndexEntry(nil, s.table, iterator.Key(), iterator.Value())
	}
	if err = cmp.Or(iterator.Close(), err); err == nil && locksRow {
		_, err = s.transaction.lockRow(ctx, primaryKey, s.options.Lock.toModeSet(), s.transaction.getTimeout(s.options.Wait))
	}
	return err
}

// locksRowBelowRange reports whether InnoDB always waits for the row of the entry at which a descending scan ends, and keeps its lock.
// A range condition on a secondary index rejects that entry first, and a shared read may need only that index.
func (s *lockingScan) locksRowBelowRange(isEquality, hasRows bool) bool {
	isSemiConsistent := s.options.IsCandidate != nil && s.transaction.options.Isolation == ReadCommitted
	return !isSemiConsistent && !s.options.MayAscendInMySQL && (hasRows || !isEquality) && (s.isPrimary || isEquality && s.options.Lock == LockExclusive)
}

// lockGapBelowLastRow follows a scan that its caller has stopped. InnoDB locks each entry together with the gap below it.
func (s *lockingScan) lockGapBelowLastRow() {
	if s.lastKey != "" && s.locksLowerGaps() && s.transaction.err == nil && !s.endsAtRow(false, s.lastKey) {
		s.transaction.scope.addGapPoint(s.state, s.lastKey)
	}
	s.lastKey = ""
}

func (s *lockingScan) locksLowerGaps() bool {
	return s.options.Reverse && s.gapOrigin != "" && s.options.Wait != SkipLocked
}

// lockGapAtBound locks the gap at a bound of the range. nearestKey is the entry of s.row, which is the row nearest to that bound.
func (s *lockingScan) lockGapAtBound(isUpper bool, nearestKey string) {
	bound := s.options.Lower
	indexBound, indexEnd := rowcodec.IndexBounds(s.index.ID)
	if isUpper {
		bound, indexBound = s.options.Upper, indexEnd
	}
	if !bytes.Equal(bound, indexBound) && !s.endsAtRow(isUpper, nearestKey) {
		s.transaction.scope.addGapPoint(s.state, string(bound))
	}
}

// endsAtRow reports whether InnoDB locks no gap beyond s.row: in a search for its unique key, and at a bound of an ascending
// scan that is its primary key.
func (s *lockingScan) endsAtRow(isUpper bool, nearestKey string) bool {
	uniqueKey := []byte(nearestKey)
	if !s.isPrimary {
		if !s.index.Unique {
			return false
		}
		cells, err := rowcodec.DecodeRow(nil, s.table, s.row)
		if err != nil { // The caller decodes the row too.
			return true
		}
		uniqueKey = rowcodec.AppendRowPrefix(nil, s.table, s.index, cells)
	}
	isLower, isEnd := bytes.Equal(uniqueKey, s.options.Lower), bytes.Equal(rowcodec.AppendPrefixEnd(nil, uniqueKey), s.options.Upper)
	return isLower && isEnd || s.isPrimary && !s.options.Reverse && generic.IfElse(isUpper, isEnd, isLower)
}

// lockGapsAroundValue follows the insert of a unique value that the transaction has deleted before. InnoDB's search for a duplicate
// then locks the deleted entry and the next one, at every isolation level.
func (w *rowWrite) lockGapsAroundValue(prefix []byte) {
	w.transaction.scope.addGapPoint(w.state, string(prefix))
	w.transaction.scope.addGapPoint(w.state, string(rowcodec.AppendPrefixEnd(nil, prefix)))
}

// findAdjacentGap returns the lock to pass to waitForScope if one of entries falls into the gap of another scope's point, or else nil.
func (w *rowWrite) findAdjacentGap(ctx context.Context, entries []string) (*lock, error) {
	t := w.transaction
	if !t.scope.mayMeetPoints(w.state.locks) {
		return nil, nil
	}
	for _, key := range entries {
		for _, isBefore := range [...]bool{false, true} {
			point, completion, err := t.scope.findNearestPoint(w.state, key, isBefore)
			if err != nil {
				return nil, err
			} else if completion == nil {
				continue
			}
			start, end := key, point
			if isBefore {
				start, end = point, key+"\x00"
			}
			if hasEntry, err := t.hasEntryBetween(ctx, w.state, start, end); !hasEntry || err != nil {
				return completion, err
			}
		}
	}
	return nil, nil
}

func (s *lockScope) mayMeetPoints(table *tableLocks) bool {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	spills := s.table.spills.Load()
	return spills != nil && len(*spills) > 0 || slices.ContainsFunc(table.gaps, func(gaps *gapSet) bool { return gaps.scope != s && gaps.points.Len() > 0 })
}

// findNearestPoint returns the nearest point of another scope in the index of key, and the completion of that scope, or nil.
func (s *lockScope) findNearestPoint(state *tableState, key string, isBefore bool) (point string, completion *lock, err error) {
	// Each candidate narrows [start, end).
	start, end := key+"\x00", string(rowcodec.AppendPrefixEnd(nil, []byte(key[:rowcodec.IndexPrefixSize])))
	if isBefore {
		start, end = key[:rowcodec.IndexPrefixSize], start
	}
	visit := func(candidate string, owner *lock) {
		if candidate < start || candidate >= end {
			return
		}
		if point, completion = candidate, owner; isBefore {
			start = candidate
		} else {
			end = candidate
		}
	}
	if _, err := lockAfterProbe(s, &state.locks.mutex, func(spilled *spilledLocks) (struct{}, bool, error) {
		entry, err := spilled.findEntry(gapPointKind, start, end, isBefore)
		if entry.key != "" {
			visit(entry.key, spilled.completion)
		}
		return struct{}{}, false, err
	}); err != nil {
		return "", nil, err
	}
	defer state.locks.mutex.Unlock()
	for _, gaps := range state.locks.gaps {
		if gaps.scope == s {
			continue
		}
		visitFirst := func(candidate string) bool {
			visit(candidate, gaps.scope.completion)
			return false
		}
		if isBefore {
			gaps.points.Descend(key, visitFirst)
		} else {
			gaps.points.Ascend(key+"\x00", visitFirst)
		}
	}
	return point, completion, nil
}

// hasEntryBetween reports whether [start, end) has a committed or uncommitted entry. An uncommitted deletion does not remove one.
func (t *Transaction) hasEntryBetween(ctx context.Context, state *tableState, start, end string) (hasEntry bool, err error) {
	state.locks.mutex.Lock()
	state.locks.intents.Ascend(start, func(key string, _ intent) bool {
		hasEntry = key < end
		return false
	})
	state.locks.mutex.Unlock()
	spills := t.scope.table.spills.Load()
	for i := 0; spills != nil && i < len(*spills) && !hasEntry && err == nil; i++ {
		var entry spilledEntry
		entry, err = (*spills)[i].findEntry(intentKind, start, end, false)
		hasEntry = entry.key != ""
	}
	if hasEntry || err != nil {
		return hasEntry, err
	}
	return t.hasStoredEntry(ctx, state.table, start, end)
}

func (t *Transaction) hasStoredEntry(ctx context.Context, table *catalog.Table, start, end string) (bool, error) {
	reader, err := t.openCurrentReader(ctx, table)
	if err != nil {
		return false, err
	}
	defer reader.Close()
	iterator, err := storage.OpenIterator(reader, []byte(start), []byte(end), false)
	if err != nil {
		return false, err
	}
	hasEntry := iterator.Next()
	return hasEntry, iterator.Close()
}
