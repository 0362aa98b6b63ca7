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

func (r *StoredRow) encode() []byte {
	return rowcodec.AppendRow(append(binary.AppendUvarint(nil, uint64(len(r.PrimaryKey))), r.PrimaryKey...), r.Table, r.Cells)
}

// decodeStoredRow returns a row that aliases encoded.
func decodeStoredRow(table *catalog.Table, encoded []byte) (*StoredRow, error) {
	keyLength, size := binary.Uvarint(encoded)
	cells, err := rowcodec.DecodeRow(nil, table, encoded[size:][keyLength:])
	return &StoredRow{Table: table, PrimaryKey: encoded[size:][:keyLength:keyLength], Cells: cells}, err
}

func computeColumns(ctx *expression.Context, table *catalog.Table, row rowcodec.Row, columnIndexes ...int) (err error) {
	for _, columnIndex := range columnIndexes {
		if row[columnIndex], err = ctx.Session.(Session).ComputeVirtualColumn(ctx, table, columnIndex, row); err != nil {
			return err
		}
	}
	return nil
}
