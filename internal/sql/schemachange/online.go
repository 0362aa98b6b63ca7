package schemachange

import (
	"bytes"
	"context"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// An online build fills the new indexes from a view while writers go on, and records the keys that
// they change. Each catch-up round then moves the indexes from the previous view to a newer one, by
// replacing the entries of those keys. Writers wait only for the last round and the commit.
const (
	// finalKeyCount is the count of changed keys that is small enough for the last round.
	finalKeyCount = 500
	// changedKeyOverhead is the memory of one recorded key besides its bytes.
	changedKeyOverhead = 64
	writeBatchSize     = 1 << 20
)

// canRunOnline reports whether the entries of each row depend on that row alone.
func canRunOnline(work *ddl.Work) bool {
	return work != nil && !isSequential(work) && len(work.ForeignKeys) == 0
}

// changedKeys is the set of primary keys that writers have submitted.
type changedKeys struct {
	mutex         sync.Mutex
	keys          map[string]struct{}
	size, maxSize int
}

func (c *changedKeys) add(key []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, isKnown := c.keys[string(key)]; !isKnown && c.size <= c.maxSize {
		c.keys[string(key)] = struct{}{}
		c.size += len(key) + changedKeyOverhead
	}
}

// list returns the keys, and whether none was lost to the size limit. With reset it empties the set.
func (c *changedKeys) list(reset bool) (keys []string, isComplete bool) {
	c.mutex.Lock()
	set, isComplete := c.keys, c.size <= c.maxSize
	if reset {
		c.keys, c.size = map[string]struct{}{}, 0
	} else {
		set = maps.Clone(set)
	}
	c.mutex.Unlock()
	return slices.Collect(maps.Keys(set)), isComplete
}

// onlineBuild is the state between catch-up rounds.
type onlineBuild struct {
	*execution
	work        *ddl.Work
	changes     changedKeys
	watchers    []*commit.TableWatcher
	transformer *transformer
	// view is the state that the new indexes reflect.
	view *statemachine.View
}

func (e *execution) runOnline(ctx context.Context, p plan) (*ddl.Result, error) {
	b := &onlineBuild{execution: e, changes: changedKeys{keys: map[string]struct{}{}, maxSize: e.MemoryBudget}}
	for _, table := range p.Work.ListOldTables() {
		watcher := e.epoch.WatchTable(table.ID, b.changes.add)
		defer watcher.Close()
		b.watchers = append(b.watchers, watcher)
	}
	var err error
	if b.view, err = e.openView(ctx, p.Work.ListOldTables()...); err != nil {
		return nil, err
	}
	defer func() { b.view.Close() }()
	// The tombstones of dropped partitions usually precede the first row, so the last is cheaper to find.
	if last, _, err := readEdge(b.view, getIndexSpan(p.Work.Old.Primary), true); err != nil {
		return nil, err
	} else if last == nil {
		// An empty table is changed in one transaction.
		e.isOffline = true
		return nil, errRestart
	}
	listCounters, err := e.build(ctx, p, b.view)
	if err != nil {
		return nil, err
	}
	b.work = p.Work
	if b.transformer, err = e.newTransformer(ctx, p); err != nil {
		return nil, err
	}
	if err := e.waitForReaders(ctx, p); err != nil {
		return nil, err
	}
	// More rounds help only while they shrink.
	for previousCount := math.MaxInt; ; {
		keyCount, err := b.catchUp(ctx)
		if err != nil {
			return nil, err
		}
		if keyCount <= finalKeyCount || keyCount > previousCount-previousCount/4 {
			break
		}
		previousCount = keyCount
	}
	release, err := e.lockTables(ctx, p)
	if err != nil {
		return nil, err
	}
	defer release()
	if _, err := b.catchUp(ctx); err != nil {
		return nil, err
	}
	return e.publish(ctx, p, listCounters)
}

// catchUp moves the new indexes to a new view, and returns the count of keys that it visited.
func (b *onlineBuild) catchUp(ctx context.Context) (keyCount int, err error) {
	// The view has every change of earlier keys. It may have changes of later keys, so this round
	// visits those too, and they stay recorded for the next.
	earlier, isEarlierComplete := b.changes.list(true)
	next, err := b.openView(ctx, b.work.ListOldTables()...)
	if err != nil {
		return 0, err
	}
	previous := b.view
	defer previous.Close()
	b.view = next
	for _, watcher := range b.watchers {
		if err := watcher.WaitForKeys(); err != nil {
			return 0, err
		}
	}
	later, isLaterComplete := b.changes.list(false)
	if !isEarlierComplete || !isLaterComplete {
		b.isOffline = true
		return 0, errRestart
	}
	keys := append(earlier, later...)
	slices.Sort(keys)
	keys = slices.Compact(keys)
	if b.work.Removal != nil {
		return len(keys), b.checkRemovedRows(keys, previous, next)
	}
	// All stale entries go first, so that a unique value that moved between rows is no duplicate.
	if err := b.writeDifference(ctx, keys, previous, next, true); err != nil {
		return 0, err
	}
	return len(keys), b.writeDifference(ctx, keys, next, previous, false)
}

// writeDifference deletes or sets the entries that the rows with keys have in view and not in other.
func (b *onlineBuild) writeDifference(ctx context.Context, keys []string, view, other *statemachine.View, isDelete bool) error {
	for len(keys) > 0 {
		batch := writeBatch{isDelete: isDelete, uniquePrefixes: map[string]bool{}}
		err := b.fillBatch(&batch, &keys, view, other)
		if err == nil && len(batch.writes) > 0 {
			err = commitInternal(ctx, b.epoch, &logentry.Transaction{Writes: batch.writes})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

type writeBatch struct {
	isDelete       bool
	writes         []logentry.Write
	size           int
	uniquePrefixes map[string]bool
}

// fillBatch consumes keys until batch is full. Every earlier batch is applied.
func (b *onlineBuild) fillBatch(batch *writeBatch, keys *[]string, view, other *statemachine.View) error {
	latest := b.epoch.Machine().View()
	defer latest.Close()
	var unchanged []entry
	collect := func(e entry) error {
		unchanged = append(unchanged, entry{e.index, bytes.Clone(e.key), bytes.Clone(e.value)})
		return nil
	}
	add := func(e entry) error {
		if slices.ContainsFunc(unchanged, func(u entry) bool { return bytes.Equal(u.key, e.key) && bytes.Equal(u.value, e.value) }) {
			return nil
		}
		write := logentry.Write{Key: bytes.Clone(e.key), Delete: batch.isDelete}
		if !batch.isDelete {
			write.Value = bytes.Clone(e.value)
			prefix, err := b.transformer.getUniquePrefix(e)
			isDuplicate := batch.uniquePrefixes[string(prefix)]
			if prefix != nil && !isDuplicate {
				batch.uniquePrefixes[string(prefix)] = true
				isDuplicate, err = hasPrefix(latest, prefix)
			}
			if err != nil {
				return err
			}
			if isDuplicate {
				return b.transformer.newDuplicateError(e.index)
			}
		}
		batch.writes, batch.size = append(batch.writes, write), batch.size+len(write.Key)+len(write.Value)
		return nil
	}
	for ; len(*keys) > 0 && batch.size < writeBatchSize; *keys = (*keys)[1:] {
		key := []byte((*keys)[0])
		unchanged = unchanged[:0]
		if err := b.visitRow(other, key, collect); err != nil {
			return err
		}
		if err := b.visitRow(view, key, add); err != nil {
			return err
		}
	}
	return nil
}

func (b *onlineBuild) visitRow(view *statemachine.View, key []byte, visit func(entry) error) error {
	encoded, isFound, err := view.Get(nil, key)
	if err != nil || !isFound {
		return err
	}
	return b.transformer.visitEntries(key, encoded, visit)
}
