package schemachange

import (
	"context"
	"errors"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/base/admission"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/storage"
)

// countCopiedRows closes e.publishedView. It runs without the table's locks. The statement has committed, so an interrupted count is 0 and no error.
func (e *execution) countCopiedRows(ctx context.Context, tableID uint32) uint64 {
	view := e.publishedView
	if view == nil {
		return 0
	}
	defer view.Close()
	table := view.Catalog.TableByID(tableID)
	if table == nil {
		return 0
	}
	spans, err := splitSpan(e.epoch.Machine(), view, getIndexSpan(table.Primary), getWorkerCount())
	if err != nil {
		return 0
	}
	var rowCount atomic.Uint64
	var group errgroup.Group
	for _, span := range spans {
		group.Go(func() error {
			keyCount, err := countKeys(admission.WithSiblingTask(ctx), view, span)
			rowCount.Add(keyCount)
			return err
		})
	}
	if group.Wait() != nil {
		return 0
	}
	return rowCount.Load()
}

// countKeys reads no values, and so decompresses no rows.
func countKeys(ctx context.Context, reader storage.Reader, span logentry.Span) (keyCount uint64, _ error) {
	defer admission.ReleaseSlot(ctx)
	iterator, err := reader.NewIterator(span.Start, span.End)
	if err != nil {
		return 0, err
	}
	for err == nil && iterator.Next() {
		if keyCount++; keyCount%rowsPerLimitCheck == 0 {
			err = admission.Yield(ctx)
		}
	}
	return keyCount, errors.Join(err, iterator.Close())
}
