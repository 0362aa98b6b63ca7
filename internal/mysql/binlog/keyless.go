package binlog

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/types/rowcodec"
)

// rowIDPrefix starts the extra data of an event whose inserts have consecutive hidden row IDs. The first ID follows. Its bytes
// are the type of a storage engine's data, the length, and a format number that MySQL leaves unassigned.
const rowIDPrefix = "\x00\x0a\x40"

// AddKeylessRow is AddRow for the row with the hidden rowID in a table without a key.
//
// A MySQL replica applies the updates of one event in the order of its own scan, and matches each updated row against the
// remaining before images. So an update starts a new event wherever that order or such a match could matter.
func (e *Encoder) AddKeylessRow(table *catalog.Table, rowID uint64, before, after rowcodec.Row) {
	expectedRowID := e.pending.nextRowID
	switch e.pending.nextRowID = 0; {
	case before == nil:
		e.pending.nextRowID = rowID
		e.addRow(table, nil, after, rowID != expectedRowID)
		e.pending.nextRowID++
	case after == nil:
		e.addRow(table, before, nil, false)
	default:
		e.addRow(table, before, after, dependsOnUpdateOrder(table, before, after) || e.afterImageHashes[hashImage(table, before)])
		e.afterImageHashes[hashImage(table, after)] = true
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
	for position := range table.Columns {
		column := &table.Columns[position]
		if kind := column.Type.Kind; !kind.IsLargeObject() && kind != catalog.KindBit && column.Generated == nil {
			hash = hash*31 + xxhash.Sum64(row[position])
		}
	}
	return hash
}

// appendExtraData appends the extra data of a rows event, with its size. firstRowID is 0 for none.
func appendExtraData(dst []byte, firstRowID uint64) []byte {
	if firstRowID == 0 {
		return appendUint(dst, 2, 2)
	}
	return appendUint(append(appendUint(dst, uint64(2+len(rowIDPrefix)+8), 2), rowIDPrefix...), firstRowID, 8)
}

// parseFirstRowID returns the argument of appendExtraData, or 0 for the extra data of another server.
func parseFirstRowID(extraData []byte) uint64 {
	if encoded, found := bytes.CutPrefix(extraData, []byte(rowIDPrefix)); found && len(encoded) == 8 {
		return binary.LittleEndian.Uint64(encoded)
	}
	return 0
}
