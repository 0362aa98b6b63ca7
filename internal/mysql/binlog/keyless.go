package binlog

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/types/rowcodec"
)

// AddKeylessRow is AddRow for the row with the hidden rowID in a table without a key. Unless logsAllRowIDs, only an insert has its ID.
//
// A MySQL replica applies the updates of one event in the order of its own scan, and matches each updated row against the
// remaining before images. So an update starts a new event wherever that order or such a match could matter.
func (e *Encoder) AddKeylessRow(table *catalog.Table, rowID uint64, before, after rowcodec.Row, logsAllRowIDs bool) {
	expectedRowID := e.pending.nextRowID
	switch e.pending.nextRowID = 0; {
	case before == nil:
		e.pending.nextRowID = rowID
		e.addRow(table, nil, after, rowID != expectedRowID)
		e.pending.nextRowID++
	case after == nil:
		e.addRow(table, before, nil, e.pending.rowIDs.isFull())
	default:
		e.addRow(table, before, after, e.pending.rowIDs.isFull() || dependsOnUpdateOrder(table, before, after) || e.afterImageHashes[hashImage(table, before)])
		e.afterImageHashes[hashImage(table, after)] = true
	}
	if before != nil && logsAllRowIDs {
		e.pending.rowIDs.addID(rowID)
	}
}

// dependsOnUpdateOrder reports whether the update may move its row ahead of the replica's scan, or take another row's unique value.
func dependsOnUpdateOrder(table *catalog.Table, before, after rowcodec.Row) bool {
	return table.Partitioning != nil || slices.ContainsFunc(table.DeclaredIndexes, func(index *catalog.Index) bool { return index.Unique }) ||
		slices.ContainsFunc(table.Indexes, func(index *catalog.Index) bool {
			return !index.IsHidden() && (index.Unique || !rowcodec.EqualParts(index, before, after))
		})
}

// hashImage covers no column that a replica's own hash omits.
func hashImage(table *catalog.Table, row rowcodec.Row) (hash uint64) {
	for columnIndex := range table.Columns {
		column := &table.Columns[columnIndex]
		if kind := column.Type.Kind; !kind.IsLargeObject() && kind != catalog.KindBit && column.Generated == nil {
			hash = hash*31 + xxhash.Sum64(row[columnIndex])
		}
	}
	return hash
}
