package load

import (
	"bytes"
	"context"
	"sort"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/command"
	"github.com/transload/transload/internal/commit"
	"github.com/transload/transload/internal/migration/follow"
	"github.com/transload/transload/internal/rowcodec"
)

// filter tells the stream which keys are copied. It implements follow.Filter.
type filter struct {
	epoch *commit.Epoch
	// tables has the tables with copied ranges, by the ID of their primary index.
	tables map[uint32]copiedKeys
}

type copiedKeys struct {
	isComplete bool
	// spans are sorted and disjoint.
	spans []command.Span
}

func newFilter(epoch *commit.Epoch) (*filter, error) {
	state := epoch.State()
	f := &filter{epoch: epoch, tables: map[uint32]copiedKeys{}}
	for _, table := range listTables(state) {
		record, err := readTableRecord(state, table)
		if err != nil {
			return nil, err
		}
		copied := copiedKeys{isComplete: record.isComplete()}
		for _, copiedRange := range record.Copied {
			start, end := copiedRange.EncodeKeys(table)
			copied.spans = append(copied.spans, command.Span{Start: start, End: end})
		}
		if len(copied.spans) > 0 {
			f.tables[table.Primary.ID] = copied
		}
	}
	return f, nil
}

func (f *filter) Coverage(table *catalog.Table) follow.Coverage {
	switch copied, found := f.tables[table.Primary.ID]; {
	case !found:
		return follow.CoverageNone
	case copied.isComplete:
		return follow.CoverageComplete
	default:
		return follow.CoveragePartial
	}
}

func (f *filter) Contains(table *catalog.Table, key []byte) bool {
	spans := f.tables[table.Primary.ID].spans
	index := sort.Search(len(spans), func(i int) bool { return bytes.Compare(key, spans[i].End) < 0 })
	return index < len(spans) && bytes.Compare(key, spans[index].Start) >= 0
}

// Invalidate discards the table. What the stream cannot resolve in a partial
// table tends to recur, so the next copy runs under one snapshot, which guarantees progress.
func (f *filter) Invalidate(ctx context.Context, table *catalog.Table) error {
	if err := discardTable(ctx, f.epoch, table, f.Coverage(table) == follow.CoveragePartial); err != nil {
		return err
	}
	delete(f.tables, table.Primary.ID)
	return nil
}

// discardTable deletes the rows and index entries of table together with its progress.
func discardTable(ctx context.Context, epoch *commit.Epoch, table *catalog.Table, needsSingleSnapshot bool) error {
	record, err := readTableRecord(epoch.State(), table)
	if err != nil {
		return err
	}
	record.Copied, record.CopiedRows, record.CopiedBytes = nil, 0, 0
	record.NeedsSingleSnapshot = record.NeedsSingleSnapshot || needsSingleSnapshot
	transaction := &command.Transaction{Records: []command.RecordWrite{record.encode(table)}}
	for _, index := range table.ListStoredIndexes() {
		start, end := rowcodec.IndexBounds(index.ID)
		transaction.DeleteSpans = append(transaction.DeleteSpans, command.Span{Start: start, End: end})
	}
	return epoch.Commit(ctx, transaction)
}
