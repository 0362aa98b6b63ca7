package schemachange

import (
	"bytes"
	"context"
	"errors"
	"math/big"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/store/storage"
	"github.com/transload/transload/internal/types/rowcodec"
)

// openView returns a view with every transaction submitted so far. It fails with errRestart unless
// the view has the versions of tables.
func (e *execution) openView(ctx context.Context, tables ...*catalog.Table) (*statemachine.View, error) {
	if err := e.epoch.Barrier(ctx); err != nil {
		return nil, convertInternalError(ctx, err)
	}
	view := e.epoch.Machine().View()
	if slices.ContainsFunc(tables, func(table *catalog.Table) bool { return !isSameVersion(view.Catalog.TableByID(table.ID), table) }) {
		view.Close()
		return nil, errRestart
	}
	return view, nil
}

func getIndexSpan(index *catalog.Index) logentry.Span {
	start, end := rowcodec.IndexBounds(index.ID)
	return logentry.Span{Start: start, End: end}
}

func newScanSpan(span logentry.Span) scanSpan { return scanSpan{Start: span.Start, End: span.End} }

func (s scanSpan) getBounds() logentry.Span { return logentry.Span{Start: s.Start, End: s.End} }

// isUnscanned reports whether s has key, and no round has stored entries for it.
func (s scanSpan) isUnscanned(key []byte) bool {
	return bytes.Compare(key, s.End) < 0 && bytes.Compare(key, s.Start) >= 0 && bytes.Compare(key, s.IngestedEnd) >= 0
}

func (e *execution) estimateSize(spans ...scanSpan) (totalSize uint64, _ error) {
	for _, span := range spans {
		size, err := e.epoch.Machine().EstimateSize(span.Start, span.End)
		if err != nil {
			return 0, err
		}
		totalSize += size
	}
	return totalSize, nil
}

func (e *execution) hasNoRows(ctx context.Context, table *catalog.Table) (bool, error) {
	view, err := e.openView(ctx, table)
	if err != nil {
		return false, err
	}
	defer view.Close()
	// The tombstones of dropped partitions usually precede the first row, so the last is cheaper to find.
	last, _, err := readEdge(view, getIndexSpan(table.Primary), true)
	return last == nil, err
}

// visitSpan calls visit with each entry of span. errLimitReached from visit ends it without an error.
func visitSpan(ctx context.Context, reader storage.Reader, span logentry.Span, visit func(key, value []byte) error) error {
	iterator, err := reader.NewIterator(span.Start, span.End)
	if err != nil {
		return err
	}
	for count := 0; err == nil && iterator.Next(); count++ {
		value := iterator.Value()
		if err = iterator.Err(); err == nil {
			err = visit(iterator.Key(), value)
		}
		if err == nil && count%256 == 0 {
			err = context.Cause(ctx)
		}
	}
	if closeErr := iterator.Close(); err == nil || errors.Is(err, errLimitReached) {
		return closeErr
	}
	return err
}

// readEdge returns a copy of the first or last entry of span. The key is nil if there is none.
func readEdge(reader storage.Reader, span logentry.Span, isLast bool) (key, value []byte, err error) {
	open := reader.NewIterator
	if isLast {
		open = reader.NewReverseIterator
	}
	iterator, err := open(span.Start, span.End)
	if err != nil {
		return nil, nil, err
	}
	if iterator.Next() {
		key, value = bytes.Clone(iterator.Key()), bytes.Clone(iterator.Value())
	}
	return key, value, iterator.Close()
}

// hasPrefix reports whether a key starts with prefix. An unbounded seek would step over every deleted
// key after it.
func hasPrefix(reader storage.Reader, prefix []byte) (bool, error) {
	iterator, err := reader.NewIterator(prefix, rowcodec.AppendPrefixEnd(nil, prefix))
	if err != nil {
		return false, err
	}
	isFound := iterator.Next()
	return isFound, iterator.Close()
}

// minSplitSize is the size of a span below which a second goroutine gains nothing.
const minSplitSize = 1 << 20

// splitSpan divides span into at most count spans of similar size, by bisecting the largest one.
func splitSpan(machine *statemachine.Machine, reader storage.Reader, span logentry.Span, count int) ([]logentry.Span, error) {
	size, err := machine.EstimateSize(span.Start, span.End)
	spans, sizes := []logentry.Span{span}, []uint64{size}
	for err == nil && len(spans) < count && slices.Max(sizes) >= minSplitSize {
		i := slices.Index(sizes, slices.Max(sizes))
		var middle []byte
		if middle, err = findMiddleKey(reader, spans[i]); middle == nil {
			sizes[i] = 0
			continue
		}
		spans = slices.Insert(spans, i+1, logentry.Span{Start: middle, End: spans[i].End})
		spans[i].End, sizes = middle, slices.Insert(sizes, i+1, 0)
		for j := i; j <= i+1 && err == nil; j++ {
			sizes[j], err = machine.EstimateSize(spans[j].Start, spans[j].End)
		}
	}
	return spans, err
}

// findMiddleKey returns a key above the first and not above the last key of span, or nil.
func findMiddleKey(reader storage.Reader, span logentry.Span) ([]byte, error) {
	first, _, firstErr := readEdge(reader, span, false)
	last, _, lastErr := readEdge(reader, span, true)
	if err := errors.Join(firstErr, lastErr); err != nil || bytes.Equal(first, last) {
		return nil, err
	}
	length := max(len(first), len(last)) + 1
	sum := new(big.Int)
	for _, key := range [][]byte{first, last} {
		sum.Add(sum, new(big.Int).SetBytes(append(key, make([]byte, length-len(key))...)))
	}
	return sum.Rsh(sum, 1).FillBytes(make([]byte, length)), nil
}

func (e *execution) findLargestAutoIncrement(ctx context.Context, table *catalog.Table) (largest uint64, err error) {
	view, err := e.openView(ctx)
	if err != nil {
		return 0, err
	}
	defer view.Close()
	return FindLargestAutoIncrement(ctx, view, table)
}

// FindLargestAutoIncrement returns the counter value that the rows of table in view have used.
func FindLargestAutoIncrement(ctx context.Context, view *statemachine.View, table *catalog.Table) (largest uint64, err error) {
	columnIndex := table.FindAutoIncrementColumn()
	var row rowcodec.Row
	visit := func(_, encoded []byte) (err error) {
		if row, err = rowcodec.DecodeRow(row, table, encoded); err == nil {
			largest = max(largest, commit.GetAutoIncrementValue(&table.Columns[columnIndex].Type, row[columnIndex]))
		}
		return err
	}
	index := table.FindIndexStartingWith([]int{columnIndex})
	if index == nil {
		err = visitSpan(ctx, view, getIndexSpan(table.Primary), visit)
		return largest, err
	}
	key, value, err := readEdge(view, getIndexSpan(index), !index.Parts[0].Descending)
	if key != nil && err == nil && index != table.Primary {
		if key, err = rowcodec.PrimaryKeyFromIndexEntry(nil, table, key, value); err == nil {
			value, _, err = view.Get(nil, key)
		}
	}
	if key != nil && err == nil {
		err = visit(key, value)
	}
	return largest, err
}
