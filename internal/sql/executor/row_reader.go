package executor

import (
	"fmt"
	"slices"

	"github.com/transload/transload/internal/sql/executor/keyrange"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/store/storage"
	"github.com/transload/transload/internal/types/rowcodec"
)

// rowReader decodes and filters the rows of one pass. Each goroutine of a scan has its own.
type rowReader struct {
	*Scan
	pass *Pass
	// filter is nil or Scan.AfterLookup.
	filter *RowFilter
	// assumed is the span of pass.Coverage.Assumed. isCovering is false if that has no single value.
	assumed    keyrange.Span
	isCovering bool

	// computedCells is a copy of cells with the values of virtual columns. The cells themselves still locate the index entry.
	cells, computedCells rowcodec.Row
	// keyValues holds the bytes of cells if the index is covering.
	keyValues, primaryKey, fetchedRow []byte
}

// readEntry evaluates an entry of the pass's index in a snapshot, and sets the registers if it matches. It returns the stored row if
// it read it.
func (r *rowReader) readEntry(ctx *expression.Context, rows storage.Reader, key, value []byte) (encoded []byte, isMatch bool, err error) {
	table := r.Source.Table
	if r.pass.Index == table.Primary {
		encoded, err = r.decompressIfNeeded(value)
	} else if r.needsCells() {
		if r.primaryKey, err = rowcodec.PrimaryKeyFromIndexEntry(r.primaryKey[:0], table, key, value); err != nil {
			return nil, false, err
		}
		if r.isCovering {
			err = r.decodeKeys(key, r.primaryKey)
		} else {
			encoded, err = r.fetchRow(rows)
		}
	}
	if err == nil {
		isMatch, err = r.match(ctx, encoded)
	}
	if isMatch {
		err = r.decodeRemainingColumns(ctx)
	}
	return encoded, isMatch, err
}

// decompressIfNeeded returns an encoded row in which the cells that the scan reads are those of stored.
func (r *rowReader) decompressIfNeeded(stored []byte) (_ []byte, err error) {
	if !rowcodec.IsCompressedRow(stored) {
		return stored, nil
	}
	if r.Computed == nil && r.Source.StoredRow == nil && r.pass.Sample == nil && r.pass.Repeated == nil {
		outline, err := rowcodec.GetOutline(stored)
		if err == nil {
			err = r.decodeCells(outline)
		}
		if err != nil || !slices.ContainsFunc(r.Decoded, r.mayBeOmitted) && !slices.ContainsFunc(r.DirectColumns, r.mayBeOmitted) {
			return outline, err
		}
	}
	r.fetchedRow, err = rowcodec.AppendDecompressedRow(r.fetchedRow[:0], stored)
	return r.fetchedRow, err
}

// mayBeOmitted reports whether the outline in r.cells may lack the value of a column.
func (r *rowReader) mayBeOmitted(id expression.ColumnID) bool {
	columnIndex := id - r.Source.Output[0].ID
	return r.cells[columnIndex] == nil && r.Source.Table.Columns[columnIndex].Type.MaxSize() >= rowcodec.MinLargeCellSize
}

func (r *rowReader) fetchRow(rows storage.Reader) (_ []byte, err error) {
	var isFound bool
	if r.fetchedRow, isFound, err = rows.Get(r.fetchedRow[:0], r.primaryKey); err == nil && !isFound {
		err = fmt.Errorf("index %s of table %s has an entry for the missing row %x", r.pass.Index.Name, r.Source.Table.QualifiedName(), r.primaryKey)
	}
	return r.fetchedRow, err
}

func (r *rowReader) decodeCells(encoded []byte) (err error) {
	r.cells, err = rowcodec.DecodeRow(r.cells, r.Source.Table, encoded)
	return err
}

func (r *rowReader) decodeKeys(indexKey, primaryKey []byte) (err error) {
	table, coverage := r.Source.Table, r.pass.Coverage
	r.cells = slices.Grow(r.cells[:0], len(table.Columns))[:len(table.Columns)]
	for i, value := range r.assumed.Values {
		r.cells[coverage.Assumed.Terms[i].ColumnIndex] = value
	}
	// DecodeKeyParts skips an index prefix, for which the end of the assumed parts stands.
	key := indexKey[max(len(r.assumed.Lower)-rowcodec.IndexPrefixSize, 0):]
	if r.keyValues, err = rowcodec.DecodeKeyParts(r.keyValues[:0], r.cells, table, coverage.IndexParts, key); err == nil {
		r.keyValues, err = rowcodec.DecodeKeyParts(r.keyValues, r.cells, table, coverage.PrimaryParts, primaryKey)
	}
	return err
}

// match decodes the columns that the conditions need, and tests the conditions. It reports false with an error.
func (r *rowReader) match(ctx *expression.Context, encoded []byte) (_ bool, err error) {
	if encoded != nil {
		err = r.decodeCells(encoded)
	}
	if r.Computed != nil && err == nil {
		r.computedCells = append(r.computedCells[:0], r.cells...)
		err = computeColumns(ctx, r.Source.Table, r.computedCells, r.Computed.ForFilter...)
	}
	filter := RowFilter{r.Conditions, r.Decoded[:r.FilterColumnCount]}
	if r.filter != nil {
		filter = *r.filter
	}
	if err == nil {
		err = r.decodeColumns(ctx, filter.Decoded)
	}
	if err != nil {
		return false, err
	}
	return expression.TestConditions(ctx, filter.Conditions)
}

func (r *rowReader) decodeRemainingColumns(ctx *expression.Context) error {
	if r.Computed != nil {
		if err := computeColumns(ctx, r.Source.Table, r.computedCells, r.Computed.ForMatch...); err != nil {
			return err
		}
	}
	return r.decodeColumns(ctx, r.Decoded[r.FilterColumnCount:])
}

func (r *rowReader) getVisibleCells() rowcodec.Row {
	if r.Computed != nil {
		return r.computedCells
	}
	return r.cells
}

func (r *rowReader) decodeColumns(ctx *expression.Context, ids []expression.ColumnID) error {
	state, columns, cells, first := ctx.State, r.Source.Table.Columns, r.getVisibleCells(), r.Source.Output[0].ID
	for _, id := range ids {
		state.Registers[id] = state.Load(&columns[id-first].Type, cells[id-first])
	}
	return state.TakeError()
}
