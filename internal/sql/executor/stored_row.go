package executor

import (
	"encoding/binary"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/types/rowcodec"
)

// StoredRow identifies a locked row and holds its exact content. It is the value of plan.Scan.StoredRow.
type StoredRow struct {
	Table      *catalog.Table
	PrimaryKey []byte
	Cells      rowcodec.Row
	// Encoded, unless nil, is the result of a read with an exclusive lock, of which Cells is the decoded form.
	Encoded []byte
}

// Size implements expression.Sizer.
func (r *StoredRow) Size() int {
	const sliceHeaderSize = 24
	size := expression.EntryOverhead + len(r.PrimaryKey)
	for _, cell := range r.Cells {
		size += sliceHeaderSize + len(cell)
	}
	return size
}

// encode returns the length of the key, the key, the row, and a byte that is 1 if the row is r.Encoded.
func (r *StoredRow) encode() []byte {
	encoded := make([]byte, 0, binary.MaxVarintLen32+len(r.PrimaryKey)+len(r.Encoded))
	encoded = append(binary.AppendUvarint(encoded, uint64(len(r.PrimaryKey))), r.PrimaryKey...)
	if r.Encoded != nil {
		return append(append(encoded, r.Encoded...), 1)
	}
	return append(rowcodec.AppendRow(encoded, r.Table, r.Cells), 0)
}

// decodeStoredRow returns a row that aliases encoded.
func decodeStoredRow(table *catalog.Table, encoded []byte) (*StoredRow, error) {
	keyLength, size := binary.Uvarint(encoded)
	end := len(encoded) - 1
	content := encoded[size:end:end][keyLength:]
	cells, err := rowcodec.DecodeRow(nil, table, content)
	if encoded[end] == 0 {
		content = nil
	}
	return &StoredRow{Table: table, PrimaryKey: encoded[size:][:keyLength:keyLength], Cells: cells, Encoded: content}, err
}

func computeColumns(ctx *expression.Context, table *catalog.Table, row rowcodec.Row, columnIndexes ...int) (err error) {
	for _, columnIndex := range columnIndexes {
		if row[columnIndex], err = ctx.Session.(Session).ComputeVirtualColumn(ctx, table, columnIndex, row); err != nil {
			return err
		}
	}
	return nil
}
