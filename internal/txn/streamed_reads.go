package txn

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/store/storage"
)

// The stream of a migration does not wait for row locks. In a database that follows its source, shared locks are therefore optimistic: each
// statement reads a current view, after it has checked that the transaction's earlier locking reads would return the same rows there.

var errLockedRowChanged = sqlerror.New(sqlerror.Deadlock, "The source of the migration changed a row that the transaction had locked, and the transaction was rolled back; try restarting transaction")

// maxStreamedSpanCount is the length at which streamedReads.spans is compacted.
const maxStreamedSpanCount = 10_000

// streamedReads are the locking reads of a transaction in databases that follow their source.
type streamedReads struct {
	// view is nil before the first. Every span has in it the rows that were read.
	view  *statemachine.View
	spans []streamedSpan
	// compactedSpanCount is the length of spans after the last compactSpans.
	compactedSpanCount int
	// checkedSnapshot is the last snapshot of plain reads that was compared with view.
	checkedSnapshot *statemachine.View
}

// streamedSpan is the key range [lower, upper) of index.
type streamedSpan struct {
	tableIndex
	lower, upper []byte
}

func getSuccessorKey(key []byte) []byte { return append(bytes.Clone(key), 0) }

func (r *streamedReads) addSpan(table *catalog.Table, index *catalog.Index, lower, upper []byte) {
	if len(r.spans) >= max(maxStreamedSpanCount, 2*r.compactedSpanCount) {
		r.compactSpans()
	}
	r.spans = append(r.spans, streamedSpan{tableIndex{table, index}, bytes.Clone(lower), bytes.Clone(upper)})
}

func compareSpanIndexes(a, b streamedSpan) int {
	return cmp.Or(cmp.Compare(a.index.ID, b.index.ID), cmp.Compare(a.table.Version, b.table.Version))
}

// compactSpans merges overlapping spans. If more than half of maxStreamedSpanCount remain, it also merges consecutive spans
// in pairs, which makes a change of a key between the two a conflict.
func (r *streamedReads) compactSpans() {
	slices.SortFunc(r.spans, func(a, b streamedSpan) int { return cmp.Or(compareSpanIndexes(a, b), bytes.Compare(a.lower, b.lower)) })
	if r.mergeSpans(false); len(r.spans) > maxStreamedSpanCount/2 {
		r.mergeSpans(true)
	}
	r.compactedSpanCount = len(r.spans)
}

// mergeSpans requires sorted spans. It never merges spans of different indexes or table versions.
func (r *streamedReads) mergeSpans(mergesDisjointPairs bool) {
	merged := r.spans[:1]
	for i, span := range r.spans[1:] {
		last := &merged[len(merged)-1]
		isMergeable := bytes.Compare(span.lower, last.upper) <= 0 || mergesDisjointPairs && i%2 == 0
		if !isMergeable || compareSpanIndexes(*last, span) != 0 {
			merged = append(merged, span)
		} else if bytes.Compare(span.upper, last.upper) > 0 {
			last.upper = span.upper
		}
	}
	r.spans = merged
}

// recordStreamedSpan adds the keys that the cursor has passed. Its iterator is still open.
func (c *Cursor) recordStreamedSpan() {
	lower, upper := c.options.Lower, c.options.Upper
	switch {
	case c.isDone:
	case c.primaryKey == nil:
		return
	case c.options.Reverse:
		lower = c.iterator.Key()
	default:
		upper = getSuccessorKey(c.iterator.Key())
	}
	c.transaction.streamed.addSpan(c.table, c.index, lower, upper)
}

// openStreamedView returns the state that the statement's shared locks read.
func (t *Transaction) openStreamedView(ctx context.Context, table *catalog.Table, index *catalog.Index) (storage.Reader, error) {
	if !t.statement.hasStreamedView {
		view, err := t.manager.pipeline.ReadView(ctx)
		if err != nil {
			return nil, err
		}
		if err := t.checkStreamedReads(ctx, view); err != nil {
			view.Close()
			return nil, err
		}
		t.streamed.closeView()
		t.streamed.view, t.statement.hasStreamedView = view, true
		if t.options.Session.hasLostLocksToMigration() {
			return nil, ErrSessionLocksLost
		}
		// checkStreamedReads covers neither the row locks from before a rollback nor the writes of clients after a cutover.
		if err := t.checkAuthority(); err != nil {
			return nil, err
		}
	}
	return t.streamed.view.Reader, t.checkView(t.streamed.view, true, table, index)
}

func (r *streamedReads) closeView() {
	if r.view != nil {
		r.view.Close()
		r.view = nil
	}
}

// checkStreamedReads returns errLockedRowChanged if a locking read would return other rows in view, unless that is an earlier state.
func (t *Transaction) checkStreamedReads(ctx context.Context, view *statemachine.View) (err error) {
	earlier := t.streamed.view
	if earlier == nil || view.AppliedIndex <= earlier.AppliedIndex || view.Catalog == earlier.Catalog && view.SourceGTIDSet().Equal(earlier.SourceGTIDSet()) {
		return nil
	}
	for i := 0; i < len(t.streamed.spans) && err == nil; i++ {
		err = t.compareSpan(ctx, t.streamed.spans[i], earlier, view)
	}
	return err
}

// checkStreamedReadsInSnapshot is checkStreamedReads for t.snapshot. An interrupted check is repeated by the next plain read.
func (t *Transaction) checkStreamedReadsInSnapshot(ctx context.Context) error {
	err := t.checkStreamedReads(ctx, t.snapshot)
	if err == nil {
		t.streamed.checkedSnapshot = t.snapshot
	}
	return err
}

// checkStreamedReadsAtStatementEnd covers the spans that the statement recorded after a plain read took a snapshot that is newer
// than the statement's view. If hasFailed is true, it defers the check to the next plain read.
func (t *Transaction) checkStreamedReadsAtStatementEnd(ctx context.Context, hasFailed bool) error {
	if !t.statement.hasStreamedView || t.snapshot == nil || t.streamed.checkedSnapshot != t.snapshot {
		return nil
	}
	if t.streamed.checkedSnapshot = nil; hasFailed {
		return nil
	}
	return t.checkStreamedReadsInSnapshot(ctx)
}

// checkStreamedReadsAtCommit keeps a transaction from storing, in another database, what it has derived from rows that have changed.
func (t *Transaction) checkStreamedReadsAtCommit(ctx context.Context) error {
	if t.streamed.view == nil || t.options.Autocommit {
		return nil
	}
	view := t.manager.pipeline.Machine().View()
	defer view.Close()
	return t.checkStreamedReads(ctx, view)
}

func (t *Transaction) compareSpan(ctx context.Context, span streamedSpan, earlier, later *statemachine.View) error {
	if current := later.Catalog.TableByID(span.table.ID); current == nil || current.Version != span.table.Version || current.Primary.ID != span.table.Primary.ID {
		return errLockedRowChanged
	}
	options := ScanOptions{Lower: span.lower, Upper: span.upper}
	before, after := t.newCursor(span.table, span.index, options), t.newCursor(span.table, span.index, options)
	defer before.Close()
	defer after.Close()
	if err := cmp.Or(before.openIterator(earlier.Reader), after.openIterator(later.Reader)); err != nil {
		return err
	}
	for {
		if hasBefore, hasAfter := before.Next(ctx), after.Next(ctx); hasBefore != hasAfter {
			return cmp.Or[error](before.Err(), after.Err(), errLockedRowChanged)
		} else if !hasBefore {
			return cmp.Or(before.Err(), after.Err())
		}
		beforeRow, beforeErr := before.Row()
		afterRow, afterErr := after.Row()
		if err := cmp.Or(beforeErr, afterErr); err != nil {
			return err
		}
		if !bytes.Equal(before.primaryKey, after.primaryKey) || !bytes.Equal(beforeRow, afterRow) {
			return errLockedRowChanged
		}
	}
}
