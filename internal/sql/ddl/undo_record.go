package ddl

import (
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/types/rowcodec"
)

// InnoDB's undo record must fit in one page. It has the old value of each changed column and, for a deletion or a change of a key,
// of each indexed column. So MySQL can insert a row with many long indexed values, but cannot delete it.

const (
	// undoRecordOverhead bounds the headers of the page and of the record.
	undoRecordOverhead = 128
	// undoFieldOverhead bounds the number and the length of a field, and undoReferenceOverhead what an off-page or virtual value adds.
	undoFieldOverhead, undoReferenceOverhead = 4, 32
)

var errUndoRecordTooBig = sqlerror.New(sqlerror.UndoRecordTooBig, "Undo log record is too big. The old source cannot repeat this change; "+
	"drop an index on the row's long values first.")

// undoLayout estimates the undo records of one table.
type undoLayout struct {
	// table ends with one virtual column for each of expressionParts, as in MySQL.
	table *catalog.Table
	// expressionParts are the expressions of the functional indexes of definition that have entries.
	expressionParts []*catalog.IndexPart
	definition      *catalog.Table
	// maxIndexedSize is the total capacity of the indexed columns. A value on the page is logged whole, even if only a prefix is indexed.
	maxIndexedSize int
	// offPageSize is the result of getOffPageSize.
	offPageSize int
	// indexedSizes has the size in bytes of the longest index part of each column, or 0.
	indexedSizes []int
}

// newUndoLayout returns nil if every undo record of table fits in InnoDB's smallest page.
func newUndoLayout(table *catalog.Table) *undoLayout {
	extended := *table
	extended.Columns = slices.Clip(table.Columns)
	layout := &undoLayout{table: &extended, definition: table, offPageSize: getOffPageSize(table), indexedSizes: make([]int, len(table.Columns))}
	for _, index := range table.ListUserIndexes() {
		for i := range index.Parts {
			switch part := &index.Parts[i]; {
			case part.Function != "" || part.Key != nil:
				column := catalog.Column{Type: *table.GetPartType(part), Generated: &catalog.Generated{Expression: part.Expression}}
				extended.Columns, layout.expressionParts = append(extended.Columns, column), append(layout.expressionParts, part)
				layout.indexedSizes = append(layout.indexedSizes, min(column.Type.MaxSize(), maxKeySize))
			case part.Expression == "" && (index.Kind == catalog.IndexOrdered || index.Kind == catalog.IndexFunctional):
				layout.indexedSizes[part.Column] = max(layout.indexedSizes[part.Column], getPartSize(table, *part))
			}
		}
	}
	for i, size := range layout.indexedSizes {
		if t := &extended.Columns[i].Type; size > 0 {
			layout.maxIndexedSize += max(t.MaxSize(), t.Length)
		}
	}
	if !table.HasTransactionalEngine() || layout.alwaysFits(minPageSize) {
		return nil
	}
	return layout
}

// alwaysFits relies on two bounds: the values on a row's page take at most half of a page, and a key is logged at most three times.
func (l *undoLayout) alwaysFits(pageSize int) bool { return 3*l.maxIndexedSize < pageSize/2 }

// appendExpressionValues returns row, which may be nil, with the columns of l.table.
func (l *undoLayout) appendExpressionValues(row rowcodec.Row) rowcodec.Row {
	if row == nil {
		return nil
	}
	extended := slices.Clip(row)
	for _, part := range l.expressionParts {
		value, _ := rowcodec.GetPartValue(l.definition, part, row)
		extended = append(extended, value)
	}
	return extended
}

// exceedsPage reports whether the undo record for a row change may not fit in a page. An absent image is nil.
func (l *undoLayout) exceedsPage(pageSize int, before, after rowcodec.Row) bool {
	return !l.alwaysFits(pageSize) && l.measureRecord(pageSize, l.appendExpressionValues(before), l.appendExpressionValues(after)) > pageSize
}

// measureRecord returns an upper bound of the size of that record.
func (l *undoLayout) measureRecord(pageSize int, before, after rowcodec.Row) int {
	if before == nil {
		return l.measureInsertion(after)
	}
	isDeletion := after == nil || !l.table.HasRowID() && !rowcodec.EqualParts(l.table.Primary, before, after)
	isOffPage := l.markOffPageValues(pageSize, before)
	size, indexedSize, changesKey := undoRecordOverhead, 0, isDeletion
	for i, value := range before {
		column, fieldSize := &l.table.Columns[i], undoFieldOverhead+len(value)
		if isOffPage[i] || column.IsVirtual() {
			fieldSize = undoFieldOverhead + undoReferenceOverhead + min(len(value), l.indexedSizes[i])
		}
		if isOffPage[i] {
			fieldSize = max(fieldSize, undoFieldOverhead+undoReferenceOverhead+l.offPageSize-offPageReferenceSize)
		}
		if l.table.Primary.HasColumn(i) {
			size += fieldSize
		}
		if l.indexedSizes[i] > 0 {
			indexedSize += fieldSize
		}
		if !isDeletion && !rowcodec.Equal(&column.Type, value, after[i]) {
			size, changesKey = size+fieldSize, changesKey || l.indexedSizes[i] > 0
			if column.IsVirtual() { // Its new value is logged too.
				size += undoFieldOverhead + min(len(after[i]), l.indexedSizes[i])
			}
		}
	}
	if changesKey {
		size += indexedSize
	}
	return size
}

// measureInsertion counts the primary key and the indexed virtual columns.
func (l *undoLayout) measureInsertion(row rowcodec.Row) int {
	size := undoRecordOverhead
	for i, value := range row {
		if l.indexedSizes[i] > 0 && (l.table.Columns[i].IsVirtual() || l.table.Primary.HasColumn(i)) {
			size += undoFieldOverhead + undoReferenceOverhead + min(len(value), l.indexedSizes[i])
		}
	}
	return size
}

// markOffPageValues returns which values of row InnoDB moves off the page: the longest ones, until the record fits.
func (l *undoLayout) markOffPageValues(pageSize int, row rowcodec.Row) []bool {
	isOffPage, size := make([]bool, len(row)), recordHeaderSize+transactionFieldsSize
	var movable []int
	for i, value := range row {
		if column := &l.table.Columns[i]; !column.IsVirtual() {
			if size += len(value); len(value) > maxLocalValueSize && !hasFixedRecordSize(&column.Type) && !l.table.Primary.HasColumn(i) {
				movable = append(movable, i)
			}
		}
	}
	slices.SortStableFunc(movable, func(a, b int) int { return len(row[b]) - len(row[a]) })
	for _, i := range movable {
		if size >= getRecordSizeLimit(pageSize) {
			isOffPage[i], size = true, size-len(row[i])+l.offPageSize
		}
	}
	return isOffPage
}
