package schemachange

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/store/storage"
	"github.com/transload/transload/internal/types/rowcodec"
)

// A ddl.Removal changes existing indexes. Its tombstones and new entries are sstables that only the statement's own transaction
// ingests, so nothing changes before the commit.

// removalSpan is a key range of an index of the partitioned or the exchanged table.
type removalSpan struct {
	logentry.Span
	table *catalog.Table
	index *catalog.Index
}

// removalWorker collects the changes for the rows that leave a table. It serves one goroutine.
type removalWorker struct {
	*transformer
	epoch                 *commit.Epoch
	deletions, insertions *storage.Sorter
	deletedKeyBytes       int64
}

// buildRemoval sets e.files to the changes of p for the rows of view.
func (e *execution) buildRemoval(ctx context.Context, p plan, view *statemachine.View) (counterFunction, error) {
	workerCount := getWorkerCount()
	if p.Work.Removal.Exchanged != nil && p.Work.Old.HasRowID() {
		workerCount = 1 // The new row IDs must have the order of the old ones.
	}
	spans, err := e.listRemovalSpans(p.Work, view, workerCount)
	if err != nil || len(spans) == 0 {
		return e.newCounterExchange(p.Work), err
	}
	workers := make([]*removalWorker, min(workerCount, len(spans)))
	var deletions, insertions []*storage.Sorter
	memorySize, release := e.epoch.ReserveSortMemory(e.MemoryBudget)
	defer release()
	for i := range workers {
		budget := memorySize / len(workers) / len(p.Work.ListOldTables())
		w := &removalWorker{epoch: e.epoch, deletions: e.epoch.NewSorter(budget), insertions: e.epoch.NewSorter(budget)}
		defer w.deletions.Close()
		defer w.insertions.Close()
		if w.transformer, err = e.newTransformer(ctx, p); err != nil {
			return nil, err
		}
		workers[i], deletions, insertions = w, append(deletions, w.deletions), append(insertions, w.insertions)
	}
	var takenCount, deletedKeyBytes atomic.Int64
	group, groupContext := errgroup.WithContext(ctx)
	for _, w := range workers {
		group.Go(func() error {
			for next := takenCount.Add(1); next <= int64(len(spans)); next = takenCount.Add(1) {
				if err := w.removeSpan(groupContext, view, spans[next-1]); err != nil {
					return err
				}
			}
			deletedKeyBytes.Add(w.deletedKeyBytes)
			return errors.Join(w.deletions.Flush(), w.insertions.Flush())
		})
	}
	if err = group.Wait(); err == nil && deletedKeyBytes.Load() > 0 {
		// An arriving row may have the key of a leaving one, so the insertions come last.
		err = e.writeRemovalFiles(ctx, p.Work, slices.Concat(deletions, insertions), deletedKeyBytes.Load())
	}
	return e.newCounterExchange(p.Work), err
}

// listRemovalSpans returns the nonempty spans to read, each divided into at most splitCount.
func (e *execution) listRemovalSpans(work *ddl.Work, view *statemachine.View, splitCount int) (spans []removalSpan, err error) {
	addSpan := func(table *catalog.Table, index *catalog.Index, span logentry.Span) (err error) {
		// Later reads then skip the tombstones of partitions that were dropped before.
		if span.Start, _, err = readEdge(view, span, false); span.Start == nil || err != nil {
			return err
		}
		parts, err := splitSpan(e.epoch.Machine(), view, span, splitCount)
		for _, part := range parts {
			spans = append(spans, removalSpan{part, table, index})
		}
		return err
	}
	for _, span := range work.Removal.Spans {
		err = errors.Join(err, addSpan(work.Old, work.Removal.Index, span))
	}
	if other := work.Removal.Exchanged; other != nil {
		err = errors.Join(err, addSpan(other, other.Primary, getIndexSpan(other.Primary)))
	}
	return spans, err
}

func (e *execution) writeRemovalFiles(ctx context.Context, work *ddl.Work, sorters []*storage.Sorter, deletedKeyBytes int64) error {
	var indexes []*catalog.Index
	for _, table := range work.ListOldTables() {
		indexes = append(indexes, table.ListStoredIndexes()...)
	}
	files := make([][]logentry.FileReference, len(indexes))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(getWorkerCount())
	for i, index := range indexes {
		span := getIndexSpan(index)
		write := func(output storage.Writer) error {
			return storage.MergeSorterRange(ctx, output, span.Start, span.End, sorters...)
		}
		group.Go(func() (err error) {
			if work.Removal.Exchanged == nil && e.Base.Origin == logentry.OriginClient {
				files[i], err = e.epoch.WriteDeletionFiles(ctx, deletedKeyBytes, write)
			} else {
				files[i], err = e.writeFiles(ctx, write)
			}
			return err
		})
	}
	err := group.Wait()
	if e.files = slices.Concat(files...); err != nil {
		return err
	}
	// The ingestion needs flushed memtables. Here the flush delays no other transaction.
	return e.epoch.Machine().Flush()
}

// newCounterExchange gives both tables of EXCHANGE PARTITION the larger of their AUTO_INCREMENT counters.
func (e *execution) newCounterExchange(work *ddl.Work) counterFunction {
	if work.Removal.Exchanged == nil || work.Old.FindAutoIncrementColumn() < 0 {
		return nil
	}
	return func(*catalog.Table) ([]logentry.CounterAdvance, error) {
		firstID, secondID := work.Old.AutoIncrementCounterID, work.Removal.Exchanged.AutoIncrementCounterID
		first, firstErr := e.epoch.Counter(firstID)
		second, err := e.epoch.Counter(secondID)
		return []logentry.CounterAdvance{{ID: firstID, Value: max(first, second)}, {ID: secondID, Value: max(first, second)}}, errors.Join(firstErr, err)
	}
}

func (w *removalWorker) removeSpan(ctx context.Context, view *statemachine.View, span removalSpan) error {
	rows, err := view.NewIterator(rowcodec.IndexBounds(span.table.Primary.ID))
	if err != nil {
		return err
	}
	defer rows.Close()
	var primaryKey []byte
	return visitSpan(ctx, view, span.Span, func(key, value []byte) (err error) {
		if span.index.ID == span.table.Primary.ID {
			return w.removeRow(span.table, key, value)
		}
		if primaryKey, err = rowcodec.PrimaryKeyFromIndexEntry(primaryKey[:0], span.table, key, value); err != nil {
			return err
		}
		if !rows.Seek(primaryKey) || !bytes.Equal(rows.Key(), primaryKey) {
			return cmp.Or(rows.Err(), fmt.Errorf("index %s of table %s has the entry %x without a row", span.index.Name, span.table.QualifiedName(), key))
		}
		if value = rows.Value(); rows.Err() != nil {
			return rows.Err()
		}
		return w.removeRow(span.table, primaryKey, value)
	})
}

// isLeaving decodes a row of one of Work.ListOldTables into t.oldRow, and reports whether it leaves that table.
func (t *transformer) isLeaving(table *catalog.Table, encoded []byte) (bool, error) {
	isKept, err := t.transformRow(table, encoded)
	if isKept && table.ID != t.work.Old.ID {
		return false, t.work.Removal.MismatchError
	}
	return !isKept && err == nil, err
}

func (w *removalWorker) removeRow(table *catalog.Table, key, encoded []byte) error {
	if isLeaving, err := w.isLeaving(table, encoded); !isLeaving {
		return err
	}
	err := w.visitRowKeys(table, key, nil, func(key, _ []byte) error {
		w.deletedKeyBytes += int64(len(key))
		return w.deletions.Delete(key)
	})
	target := w.work.Removal.Exchanged
	if err != nil || target == nil {
		return err
	}
	if table.ID == target.ID {
		target = w.work.New
	}
	if target.HasRowID() {
		rowID, err := w.epoch.AllocateCounter(target.Primary.ID, 1)
		if err != nil {
			return err
		}
		w.primaryKey = rowcodec.AppendRowIDKey(w.primaryKey[:0], target, rowID)
	} else {
		w.primaryKey = rowcodec.AppendPrimaryKey(w.primaryKey[:0], target, w.oldRow)
	}
	w.values = rowcodec.AppendRow(w.values[:0], target, w.oldRow)
	return w.visitRowKeys(target, w.primaryKey, w.values, w.insertions.Set)
}

// visitRowKeys calls visit with the row and with each secondary index entry of w.oldRow in table.
func (w *removalWorker) visitRowKeys(table *catalog.Table, primaryKey, encoded []byte, visit func(key, value []byte) error) error {
	err := visit(primaryKey, encoded)
	for i := 0; i < len(table.Indexes) && err == nil; i++ {
		for _, entry := range w.entryEncoder.Encode(table, table.Indexes[i], w.oldRow, primaryKey) {
			err = cmp.Or(err, visit(entry.Key, entry.Value))
		}
	}
	return err
}

// removeOnline builds the files of a removal while writers continue, and commits them unless a leaving row has changed.
func (e *execution) removeOnline(ctx context.Context, p plan, reader *changeLogReader) (*ddl.Result, error) {
	original, err := e.openView(ctx, p.Work.ListOldTables()...)
	if err != nil {
		return nil, err
	}
	defer original.Close()
	listCounters, err := e.buildRemoval(ctx, p, original)
	if err != nil {
		return nil, err
	}
	t, err := e.newTransformer(ctx, p)
	if err != nil {
		return nil, err
	}
	reader.newBatch = func(_ context.Context, current *statemachine.View) changeBatch {
		return removalCheck{execution: e, transformer: t, original: original, current: current}
	}
	return reader.finishStatement(ctx, listCounters)
}

// removalCheck is a changeBatch that restarts the statement without writers if a leaving row differs between the views.
type removalCheck struct {
	*execution
	transformer       *transformer
	original, current *statemachine.View
}

func (removalCheck) getSize() int { return 0 }

func (removalCheck) listWrites() []logentry.Write { return nil }

func (c removalCheck) addChange(key, _ []byte) error {
	table := c.transformer.work.Old
	if indexID, _ := rowcodec.DecodeIndexID(key); indexID != table.Primary.ID {
		table = c.transformer.work.Removal.Exchanged
	}
	before, _, beforeErr := c.original.Get(nil, key)
	after, _, err := c.current.Get(nil, key)
	if err = errors.Join(beforeErr, err); err != nil || bytes.Equal(before, after) {
		return err
	}
	for _, encoded := range [][]byte{before, after} {
		if len(encoded) == 0 {
			continue
		}
		if c.isOffline, err = c.transformer.isLeaving(table, encoded); c.isOffline || err != nil {
			return cmp.Or(err, errRestart)
		}
	}
	return nil
}
