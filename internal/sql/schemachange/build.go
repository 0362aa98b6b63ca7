package schemachange

import (
	"bytes"
	"context"
	"errors"
	"runtime"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/store/storage"
)

const (
	// maxWorkerCount leaves processors to the other work of the node.
	maxWorkerCount = 8
	spansPerWorker = 4
	// filesPerTransaction bounds the duration of one ingestion.
	filesPerTransaction = 16
)

// counterFunction returns the counters to commit with the final definition of the table.
type counterFunction = func(*catalog.Table) ([]logentry.CounterAdvance, error)

// build does the work of p for the rows of view, and commits the new index entries.
func (e *execution) build(ctx context.Context, p plan, view *statemachine.View) (counterFunction, error) {
	// A statement that the gate or a condition refuses should fail before its work, not after.
	probe := e.newTransaction(p)
	if state := e.epoch.State(); state.Catalog.Version == p.base.Version {
		if _, err := state.Advance(probe); err != nil {
			return nil, err
		}
	}
	if err := e.readNumberingInput(ctx, p, view); err != nil {
		return nil, err
	}
	if p.Work.Removal != nil {
		return e.buildRemoval(ctx, p, view)
	}
	first, _, err := readEdge(view, getIndexSpan(p.Work.Old.Primary), false)
	if err != nil {
		return nil, err
	}
	if first == nil && e.isOffline {
		return nil, nil
	}
	if err := e.reserveIDs(ctx, p); err != nil {
		return nil, err
	}
	rowCount, err := e.buildIndexes(ctx, p, view)
	if err != nil {
		return nil, err
	}
	if err := e.validateForeignKeys(ctx, p); err != nil {
		return nil, err
	}
	return func(table *catalog.Table) (counters []logentry.CounterAdvance, err error) {
		if !table.HasRowID() || !p.Work.RewritesRows() {
			return nil, nil
		}
		lastRowID := uint64(rowCount)
		if p.Work.KeepsPrimaryKeys {
			lastRowID, err = e.epoch.Counter(p.Work.Old.Primary.ID)
		}
		return []logentry.CounterAdvance{{ID: table.Primary.ID, Value: lastRowID}}, err
	}, nil
}

// buildWorker transforms spans of the old table. Rows whose order is kept go straight into sstables,
// and every other entry into the sorter of its index.
type buildWorker struct {
	*transformer
	sorters map[uint32]*entrySorter
}

func (e *execution) buildIndexes(ctx context.Context, p plan, view *statemachine.View) (rowCount int64, err error) {
	work := p.Work
	spans, workerCount := []logentry.Span{getIndexSpan(work.Old.Primary)}, getWorkerCount()
	if !isSequential(work) {
		if spans, err = splitSpan(e.epoch.Machine(), view, spans[0], workerCount*spansPerWorker); err != nil {
			return 0, err
		}
	}
	sorted := slices.DeleteFunc(slices.Clone(work.Indexes), func(index *catalog.Index) bool {
		return index.ID == work.New.Primary.ID && (work.KeepsPrimaryKeys || work.New.HasRowID())
	})
	workers := make([]*buildWorker, min(workerCount, len(spans)))
	sorters, sorterBudget := map[uint32][]*entrySorter{}, e.MemoryBudget/len(workers)/max(len(sorted), 1)
	for i := range workers {
		workers[i] = &buildWorker{sorters: map[uint32]*entrySorter{}}
		if workers[i].transformer, err = e.newTransformer(ctx, p); err != nil {
			return 0, err
		}
		for _, index := range sorted {
			sorter := &entrySorter{Sorter: e.epoch.NewSorter(sorterBudget)}
			defer sorter.Close()
			workers[i].sorters[index.ID], sorters[index.ID] = sorter, append(sorters[index.ID], sorter)
		}
	}

	var takenCount atomic.Int64
	group, groupContext := errgroup.WithContext(ctx)
	for _, worker := range workers {
		group.Go(func() (err error) {
			for next := takenCount.Add(1); next <= int64(len(spans)) && err == nil; next = takenCount.Add(1) {
				err = e.ingest(groupContext, func(output storage.Writer) error {
					return worker.transformSpan(groupContext, view, spans[next-1], output)
				})
			}
			for _, sorter := range worker.sorters {
				if err == nil {
					err = sorter.Flush()
				}
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return 0, err
	}

	for _, index := range sorted {
		err := e.mergeIndex(ctx, index, sorters[index.ID], sorterBudget)
		if duplicate, isDuplicate := errors.AsType[*duplicateError](err); isDuplicate {
			return 0, e.describeDuplicate(ctx, p, view, duplicate.prefix)
		} else if err != nil {
			return 0, err
		}
	}
	return workers[0].rowCount, nil
}

func getWorkerCount() int { return min(maxWorkerCount, runtime.GOMAXPROCS(0)) }

func (w *buildWorker) transformSpan(ctx context.Context, view *statemachine.View, span logentry.Span, output storage.Writer) error {
	var oldKey []byte
	addEntry := func(e entry) error {
		sorter := w.sorters[e.index.ID]
		if sorter == nil {
			return output.Set(e.key, e.value)
		}
		prefix, err := w.getUniquePrefix(e)
		if err != nil {
			return err
		}
		return sorter.add(e, prefix, oldKey)
	}
	return visitSpan(ctx, view, span, func(key, value []byte) error {
		oldKey = key
		return w.visitEntries(key, value, addEntry)
	})
}

// describeDuplicate scans for a row with prefix, because a key cannot be decoded into its values.
func (e *execution) describeDuplicate(ctx context.Context, p plan, view *statemachine.View, prefix []byte) error {
	t, err := e.newTransformer(ctx, p)
	if err != nil {
		return err
	}
	err = visitSpan(ctx, view, getIndexSpan(p.Work.Old.Primary), func(key, value []byte) error {
		return t.visitEntries(key, value, func(candidate entry) error {
			if bytes.HasPrefix(candidate.key, prefix) {
				return t.newDuplicateError(candidate.index)
			}
			return nil
		})
	})
	if err == nil {
		return &duplicateError{prefix: prefix}
	}
	return err
}

func (e *execution) writeFiles(ctx context.Context, write func(output storage.Writer) error) ([]logentry.FileReference, error) {
	if e.Base.Origin == logentry.OriginClient {
		return e.epoch.WriteClientFiles(ctx, write)
	}
	return e.epoch.WriteFiles(ctx, write)
}

// ingest commits the ascending keys that write produces, as sstables.
func (e *execution) ingest(ctx context.Context, write func(output storage.Writer) error) error {
	files, err := e.writeFiles(ctx, write)
	if err != nil {
		return err
	}
	defer e.epoch.DiscardFiles(files...)
	for batch := range slices.Chunk(files, filesPerTransaction) {
		if err := commitInternal(ctx, e.epoch, &logentry.Transaction{Files: batch}); err != nil {
			return err
		}
	}
	return nil
}
