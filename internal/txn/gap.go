package txn

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidwall/btree"
)

// tableLocks prevents phantoms in the indexes of one table. Uncommitted rows are private to their
// transaction, so an insert publishes an intent for each new index entry, and a locking scan
// publishes the gaps that it has passed. Both happen under mutex, so of a scan and
// an insert into its range, the later one sees the earlier one and waits.
type tableLocks struct {
	// commitCount increases after a transaction that changed the table is submitted, and before its
	// locks are released. A reader opened at the current count has every unlocked row's last version.
	commitCount atomic.Uint64
	rowCount    rowCountBound
	// hasDuplicateKeyLocks is set before the first call of keepOnlyKeyLock releases a row.
	hasDuplicateKeyLocks atomic.Bool
	// mutex protects the fields below, and each gapSet.
	mutex   latch
	intents btree.Map[string, intent]
	gaps    []*gapSet
	// lastGapCommit is the last commit that released a gap. It is the predecessor of later inserts.
	lastGapCommit commitReference
}

// intent is an uncommitted index entry. Its scope holds an exclusive lock on primaryKey.
type intent struct {
	scope      *lockScope
	primaryKey []byte
}

type intentReference struct {
	table      *tableLocks
	key        string
	primaryKey []byte
}

// gapSet is the key ranges that one scope protects from inserts. Gap locks never conflict with each
// other.
type gapSet struct {
	scope *lockScope
	table *tableLocks
	// ends maps the start of each range to its exclusive end. The ranges are disjoint.
	ends btree.Map[string, string]
	// points has the arguments of addGapPoint.
	points btree.Set[string]
}

func (g *gapSet) findLastStart(key string) (start, end string, found bool) {
	g.ends.Descend(key, func(s, e string) bool {
		start, end, found = s, e, true
		return false
	})
	return start, end, found
}

func (g *gapSet) addRange(start, end string) {
	// A scan extends the last range at each row.
	if lastStart, lastEnd, found := g.ends.Max(); found && lastStart == start {
		g.ends.Set(start, max(end, lastEnd))
		return
	}
	for {
		otherStart, otherEnd, found := g.findLastStart(end)
		if !found || otherEnd < start {
			break
		}
		end = max(end, otherEnd)
		if otherStart <= start {
			start = otherStart
			break
		}
		g.ends.Delete(otherStart)
	}
	g.ends.Set(start, end)
}

func (t *lockTable) getTableLocks(tableID uint32) *tableLocks {
	table, found := t.tables.Load(tableID)
	if !found {
		table, _ = t.tables.LoadOrStore(tableID, &tableLocks{mutex: newLatch()})
	}
	return table.(*tableLocks)
}

// addGap protects [start, end) from the inserts of other scopes. The caller holds the mutex of state.locks.
func (s *lockScope) addGap(state *tableState, start, end string) {
	if start >= end {
		return
	}
	gaps := s.getGapSet(state.locks)
	s.gapCount -= gaps.ends.Len()
	gaps.addRange(start, end)
	s.gapCount += gaps.ends.Len()
}

// getGapSet requires the mutex of table.
func (s *lockScope) getGapSet(table *tableLocks) *gapSet {
	index := slices.IndexFunc(s.gapSets, func(gaps *gapSet) bool { return gaps.table == table })
	if index < 0 {
		index = len(s.gapSets)
		s.gapSets = append(s.gapSets, &gapSet{scope: s, table: table})
		table.gaps = append(table.gaps, s.gapSets[index])
	}
	if s.completion == nil {
		s.completion = s.table.newUnlistedLock("")
		s.changeLock(s.completion, func() { s.completion.addHolder(s, modeExclusive) })
	}
	return s.gapSets[index]
}

// lockAbsentKey protects one key from inserts. The scope holds its row lock, so it has no intent.
func (s *lockScope) lockAbsentKey(state *tableState, key []byte) {
	state.locks.mutex.Lock()
	defer state.locks.mutex.Unlock()
	s.addGap(state, string(key), string(key)+"\x00")
}

// passRange moves a scan across [start, end), in which its reader has no entry, and stops before
// the first intent of another scope, which it returns. Unless gapOrigin is empty, it locks the gap
// from there to where it stopped.
func (s *lockScope) passRange(state *tableState, start, end string, reverse bool, gapOrigin string) (key string, blocker intent, err error) {
	type keyedIntent struct {
		key string
		intent
	}
	spilledIntents, err := lockAfterProbe(s, &state.locks.mutex, func(spilled *spilledLocks) (keyedIntent, bool, error) {
		key, found, err := spilled.findIntent(start, end, reverse)
		return keyedIntent{key, found}, found.scope != nil, err
	})
	if err != nil {
		return "", intent{}, err
	}
	defer state.locks.mutex.Unlock()
	// visit narrows [start, end) to the keys before a blocker.
	visit := func(candidateKey string, candidate intent) bool {
		if candidate.scope != s && candidateKey >= start && candidateKey < end {
			key, blocker = candidateKey, candidate
			if reverse {
				start = key + "\x00"
			} else {
				end = key
			}
			return false
		}
		return candidateKey >= start && candidateKey <= end
	}
	for _, spilled := range spilledIntents {
		visit(spilled.key, spilled.intent)
	}
	if reverse {
		state.locks.intents.Descend(end, visit)
	} else {
		state.locks.intents.Ascend(start, visit)
	}
	if gapOrigin != "" && reverse {
		s.addGap(state, start, gapOrigin)
	} else if gapOrigin != "" {
		s.addGap(state, gapOrigin, end)
	}
	return key, blocker, nil
}

// addIntents publishes the new index entries of the row at primaryKey, unless another scope has
// locked a gap that one of them falls into. It then returns the lock to pass to waitForScope.
// With a nil primaryKey, it only looks for such a gap.
func (s *lockScope) addIntents(state *tableState, keys []string, primaryKey []byte) (completion *lock, err error) {
	blockers, err := lockAfterProbe(s, &state.locks.mutex, func(spilled *spilledLocks) (_ *spilledLocks, found bool, err error) {
		for i := 0; i < len(keys) && !found && err == nil; i++ {
			found, err = spilled.hasGapAt(keys[i])
		}
		return spilled, found, err
	})
	if err != nil {
		return nil, err
	}
	defer state.locks.mutex.Unlock()
	if len(blockers) > 0 {
		return blockers[0].completion, nil
	}
	table := state.locks
	for _, gaps := range table.gaps {
		if gaps.scope == s {
			continue
		}
		for _, key := range keys {
			if _, end, found := gaps.findLastStart(key); found && key < end {
				return gaps.scope.completion, nil
			}
		}
	}
	if primaryKey == nil {
		return nil, nil
	}
	s.predecessor.advanceTo(table.lastGapCommit)
	for _, key := range keys {
		if _, replaced := table.intents.Set(key, intent{s, primaryKey}); !replaced {
			s.intents = append(s.intents, intentReference{table, key, primaryKey})
			s.longKeyWeight += len(key) / keyBytesPerLock
		}
	}
	return nil, nil
}

// removeIntents removes the scope's intents from memory.
func (s *lockScope) removeIntents() {
	for remaining := s.intents; len(remaining) > 0; {
		table, count := remaining[0].table, 1
		for count < len(remaining) && remaining[count].table == table {
			count++
		}
		table.removeIntents(remaining[:count])
		remaining = remaining[count:]
	}
	s.intents = nil
}

func (t *tableLocks) removeIntents(references []intentReference) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(references) > releaseBatchSize && t.intents.Len() == len(references) {
		t.intents.Clear()
		return
	}
	for i, reference := range references {
		t.intents.Delete(reference.key)
		t.mutex.yieldPeriodically(i)
	}
}

// removeGaps releases the scope's gaps in memory.
func (s *lockScope) removeGaps() {
	for _, gaps := range s.gapSets {
		table := gaps.table
		table.mutex.Lock()
		table.gaps = slices.DeleteFunc(table.gaps, func(other *gapSet) bool { return other == gaps })
		table.lastGapCommit.advanceTo(newCommitReference(s.future))
		table.mutex.Unlock()
	}
	s.gapSets = nil
}

// waitForScope waits until the scope that holds completion has released its locks.
func (s *lockScope) waitForScope(ctx context.Context, completion *lock, timeout time.Duration) error {
	s.table.mutex.Lock()
	completion.shard.mutex.Lock()
	granted, err := s.acquireAndUnlock(ctx, completion, modeShared, timeout)
	s.revert(granted, 0)
	return err
}
