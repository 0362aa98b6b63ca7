package load

import (
	"bytes"
	"context"
	"sort"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/stream"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/types/rowcodec"
)

// filter tells the stream which keys are copied. It implements stream.Filter.
type filter struct {
	epoch *commit.Epoch
	spool *stream.Spool
	// isPublished means that only the tables that are copied again are incomplete.
	isPublished bool
	// tables has the progress by catalog.Table.ID.
	tables map[uint32]*copiedKeys
}

type copiedKeys struct {
	primaryIndexID uint32
	record         tableRecord
	// spans are the keys of record.Copied in the primary index.
	spans []logentry.Span
}

func newFilter(epoch *commit.Epoch) (*filter, error) {
	state := epoch.State()
	f := &filter{epoch: epoch, isPublished: state.AccessPolicy.Mode != logentry.AccessLoading, tables: map[uint32]*copiedKeys{}}
	for _, table := range listTables(state) {
		record, err := readTableRecord(state, table)
		if err != nil {
			return nil, err
		}
		f.setRecord(table, record)
	}
	return f, nil
}

func (f *filter) setRecord(table *catalog.Table, record tableRecord) *copiedKeys {
	copied := &copiedKeys{primaryIndexID: table.Primary.ID, record: record}
	for _, copiedRange := range record.Copied {
		start, end := copiedRange.EncodeKeys(table)
		copied.spans = append(copied.spans, logentry.Span{Start: start, End: end})
	}
	if record.Prefix != nil {
		start, end := rowcodec.IndexBounds(table.Primary.ID)
		copied.spans = []logentry.Span{{Start: start, End: end}}
	}
	f.tables[table.ID] = copied
	return copied
}

// getCopiedKeys notices a new primary index, which has a record only if TransferRanges supplied it.
func (f *filter) getCopiedKeys(table *catalog.Table) *copiedKeys {
	switch copied := f.tables[table.ID]; {
	case copied != nil && copied.primaryIndexID == table.Primary.ID:
		return copied
	case copied != nil && f.epoch.State().Record(getTableRecordName(table)) != nil:
		return f.setRecord(table, copied.record)
	default:
		return f.setRecord(table, tableRecord{})
	}
}

func (f *filter) Coverage(table *catalog.Table) stream.Coverage {
	if table.Recopy == nil && f.isPublished {
		return stream.CoverageComplete
	}
	switch copied := f.getCopiedKeys(table); {
	case len(copied.spans) == 0:
		return stream.CoverageNone
	case copied.record.isComplete():
		return stream.CoverageComplete
	default:
		return stream.CoveragePartial
	}
}

func (f *filter) IsFollowingDump() bool {
	currentStage, err := readStage(f.epoch.State())
	return err == nil && currentStage == stageReconcile
}

func (f *filter) GetSpool() *stream.Spool { return f.spool }

func (f *filter) Contains(table *catalog.Table, key []byte) bool {
	spans := f.getCopiedKeys(table).spans
	index := sort.Search(len(spans), func(i int) bool { return bytes.Compare(key, spans[i].End) < 0 })
	return index < len(spans) && bytes.Compare(key, spans[index].Start) >= 0
}

func (f *filter) HasStaleRows(table *catalog.Table) bool {
	record := f.getCopiedKeys(table).record
	return record.HasStaleRows && !record.isComplete()
}

// CanTransferRanges refuses to number the rows of a partial table, since each number depends on all earlier rows.
func (f *filter) CanTransferRanges(work *ddl.Work) bool {
	return f.Coverage(work.Old) != stream.CoveragePartial || (work.KeepsPrimaryKeys && !work.NumbersRows && !work.Old.HasRowID())
}

func (f *filter) TransferRanges(work *ddl.Work) []logentry.RecordWrite {
	return []logentry.RecordWrite{{Name: getTableRecordName(work.Old)}, f.getCopiedKeys(work.Old).record.encode(work.New)}
}

// Invalidate discards the table. What the stream cannot resolve in a partial
// table tends to recur, so the next copy runs under one snapshot, which guarantees progress.
func (f *filter) Invalidate(ctx context.Context, table *catalog.Table) error {
	record, err := discardTable(ctx, f.epoch, table, f.Coverage(table) == stream.CoveragePartial)
	if err == nil {
		f.setRecord(table, record)
	}
	return err
}

// discardTable deletes the rows and index entries of table together with its progress, and returns the new record.
func discardTable(ctx context.Context, epoch *commit.Epoch, table *catalog.Table, needsSingleSnapshot bool) (tableRecord, error) {
	record, err := readTableRecord(epoch.State(), table)
	if err != nil {
		return record, err
	}
	record.Copied, record.Prefix, record.CopiedRows, record.CopiedBytes, record.HasStaleRows = nil, nil, 0, 0, false
	record.NeedsSingleSnapshot = record.NeedsSingleSnapshot || needsSingleSnapshot
	transaction := &logentry.Transaction{Records: []logentry.RecordWrite{record.encode(table)}}
	for _, index := range table.ListStoredIndexes() {
		start, end := rowcodec.IndexBounds(index.ID)
		transaction.DeleteSpans = append(transaction.DeleteSpans, logentry.Span{Start: start, End: end})
		if commit.IsStagedIndex(epoch.State(), index.ID) {
			transaction.Records = append(transaction.Records, logentry.RecordWrite{Name: commit.FormatStagedIndexRecordName(index.ID)})
		}
	}
	return record, epoch.Commit(ctx, transaction)
}
