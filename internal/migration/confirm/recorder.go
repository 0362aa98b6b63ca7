package confirm

import (
	"encoding/json"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/types/rowcodec"
)

const (
	// maxTransactionSize bounds the keys of one transaction, and maxBacklogSize all records, which every member keeps in memory.
	maxTransactionSize = 4 << 20
	maxBacklogSize     = 32 << 20
	// valueOverhead and recordOverhead count toward those bounds.
	valueOverhead, recordOverhead = 8, 1 << 10
)

// Inference says why rows need a confirmation.
type Inference struct {
	// Reason completes the sentence "the table differs from the source after".
	Reason string
	// AffectsAllColumns is false if only the existence of the rows, their foreign keys and their virtual columns are in doubt.
	AffectsAllColumns bool
	// IsNeverAmbiguous keeps the rows readable even if MarkAmbiguous is called for their transaction.
	IsNeverAmbiguous bool
}

type groupKey struct {
	table *catalog.Table
	// firstColumn identifies the slice keyGroup.columnIndexes. It is nil for a request to compare the table.
	firstColumn *int
	inference   Inference
	isAmbiguous bool
}

type keyGroup struct {
	columnIndexes []int
	keys          [][]rowcodec.Value
}

// Recorder collects the keys of one transaction at a time, and of the batch that it joins. The methods of a nil Recorder do nothing.
type Recorder struct {
	transaction, batch         map[groupKey]*keyGroup
	transactionSize, batchSize int
	isAmbiguous                bool
	// rowKeyColumns caches listRowKeyColumns.
	rowKeyColumns map[*catalog.Table][]int
	// backlogSize is at least the size of the committed records.
	backlogSize int
}

// NewRecorder returns a Recorder for the transactions that follow state.
func NewRecorder(state *statemachine.State) *Recorder {
	return &Recorder{
		transaction: map[groupKey]*keyGroup{}, batch: map[groupKey]*keyGroup{}, rowKeyColumns: map[*catalog.Table][]int{}, backlogSize: measureBacklog(state),
	}
}

func measureBacklog(state *statemachine.State) (size int) {
	for record := range scanRecords(state) {
		size += len(record.value) + recordOverhead
	}
	return size
}

// BeginTransaction discards what was added since CommitTransaction.
func (r *Recorder) BeginTransaction() {
	if r != nil {
		clear(r.transaction)
		r.transactionSize, r.isAmbiguous = 0, false
	}
}

// MarkAmbiguous keeps clients from the tables that the current transaction adds, until their rows are confirmed.
func (r *Recorder) MarkAmbiguous() {
	if r != nil {
		r.isAmbiguous = true
	}
}

// AddTable has all rows of table compared.
func (r *Recorder) AddTable(table *catalog.Table) {
	if r != nil {
		r.transaction[groupKey{table: table}] = &keyGroup{}
	}
}

// AddValues adds the rows of table whose columnIndexes, which start an index, equal the values of row at valueIndexes.
// Calls with the same columns should pass the same slice.
func (r *Recorder) AddValues(table *catalog.Table, columnIndexes []int, row rowcodec.Row, valueIndexes []int, inference Inference) {
	if r == nil {
		return
	}
	if r.transactionSize > maxTransactionSize || !canLookUp(table, columnIndexes) {
		r.transaction[groupKey{table: table, inference: Inference{IsNeverAmbiguous: inference.IsNeverAmbiguous}}] = &keyGroup{}
		return
	}
	key := groupKey{table: table, firstColumn: &columnIndexes[0], inference: inference}
	if r.transaction[key] == nil {
		r.transaction[key] = &keyGroup{columnIndexes: columnIndexes}
	}
	values := selectValues(row, valueIndexes)
	for _, value := range values {
		r.transactionSize += len(value) + valueOverhead
	}
	r.transaction[key].keys = append(r.transaction[key].keys, values)
}

// canLookUp is false for the types of which SQL cannot name every value.
func canLookUp(table *catalog.Table, columnIndexes []int) bool {
	return len(columnIndexes) > 0 && !slices.ContainsFunc(columnIndexes, func(columnIndex int) bool {
		t := &table.Columns[columnIndex].Type
		return t.Kind == catalog.KindGeometry || (t.Kind == catalog.KindFloat || t.Kind == catalog.KindDouble) && t.Precision > 0
	})
}

// AddRow adds one version of a row of table.
func (r *Recorder) AddRow(table *catalog.Table, row rowcodec.Row, inference Inference) {
	if r == nil {
		return
	}
	columnIndexes, isCached := r.rowKeyColumns[table]
	if !isCached {
		columnIndexes = listRowKeyColumns(table)
		r.rowKeyColumns[table] = columnIndexes
	}
	r.AddValues(table, columnIndexes, row, columnIndexes, inference)
}

// listRowKeyColumns returns the columns of the primary key, or else of the widest index on stored columns, or nil.
func listRowKeyColumns(table *catalog.Table) (selected []int) {
	if !table.HasRowID() {
		return listIndexColumns(table.Primary)
	}
	for _, index := range table.Indexes {
		columnIndexes := listIndexColumns(index)
		if len(columnIndexes) > len(selected) && index.StartsWith(columnIndexes) && !index.IsHidden() && !index.Invisible && !table.IsIndexOnExpression(index) {
			selected = columnIndexes
		}
	}
	return selected
}

func listIndexColumns(index *catalog.Index) (columnIndexes []int) {
	for _, part := range index.Parts {
		columnIndexes = append(columnIndexes, part.Column)
	}
	return columnIndexes
}

// HasTable reports whether the current transaction has added rows of table.
func (r *Recorder) HasTable(table *catalog.Table) bool {
	if r != nil {
		for key := range r.transaction {
			if key.table.ID == table.ID {
				return true
			}
		}
	}
	return false
}

// CommitTransaction moves the keys of the current transaction to the batch.
func (r *Recorder) CommitTransaction() {
	if r == nil {
		return
	}
	for key, group := range r.transaction {
		if key.isAmbiguous = r.isAmbiguous && !key.inference.IsNeverAmbiguous; r.batch[key] != nil {
			group.keys = append(r.batch[key].keys, group.keys...)
		}
		r.batch[key] = group
	}
	r.batchSize += r.transactionSize
	r.BeginTransaction()
}

// IsFull reports whether the batch should take no further transaction.
func (r *Recorder) IsFull() bool { return r != nil && r.batchSize >= maxTransactionSize }

// TakeRecords empties the batch, and returns the writes that must commit with its transactions. state is the applied one.
func (r *Recorder) TakeRecords(state *statemachine.State) (writes []logentry.RecordWrite) {
	if r == nil || len(r.batch) == 0 {
		return nil
	}
	if r.backlogSize > maxBacklogSize {
		if r.backlogSize = measureBacklog(state); r.backlogSize > maxBacklogSize/2 {
			writes, r.backlogSize = replaceWithComparisons(slices.Collect(scanRecords(state))), 0
		}
	}
	for key, group := range r.batch {
		if key.firstColumn == nil {
			writes = append(writes, requestAllRows(key.table, key.isAmbiguous))
			continue
		}
		value := group.encode(key)
		writes = append(writes, logentry.RecordWrite{Name: newKeysRecordName(key.table.ID, state.AppliedIndex, key.isAmbiguous), Value: value})
		r.backlogSize += len(value) + recordOverhead
	}
	clear(r.batch)
	clear(r.rowKeyColumns)
	r.batchSize = 0
	return writes
}

func (g *keyGroup) encode(key groupKey) []byte {
	// Strings, bytes and integers always encode.
	encodedFormat, _ := json.Marshal(newKeyFormat(key.table, g.columnIndexes, key.inference))
	encoded, _ := json.Marshal(keysRecord{encodedFormat, g.keys})
	return encoded
}

// replaceWithComparisons returns the writes that delete records, and have their tables compared.
func replaceWithComparisons(records []storedRecord) (writes []logentry.RecordWrite) {
	isAmbiguous := map[*catalog.Table]bool{}
	for _, record := range records {
		if writes = append(writes, logentry.RecordWrite{Name: record.name}); record.table != nil {
			isAmbiguous[record.table] = isAmbiguous[record.table] || record.isAmbiguous
		}
	}
	for table := range isAmbiguous {
		writes = append(writes, requestAllRows(table, isAmbiguous[table]))
	}
	return writes
}

// HasComparison reports whether the current transaction has all rows of table compared, instead of single keys.
func (r *Recorder) HasComparison(table *catalog.Table) bool {
	return r != nil && r.transaction[groupKey{table: table}] != nil
}
