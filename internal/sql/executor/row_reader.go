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
	keyValues, primaryKey []byte
	entry                 storedEntry
}

// rowSource returns the whole row of which a stored form was read.
type rowSource interface{ Row() ([]byte, error) }

// storedEntry is the rowSource of readEntry.
type storedEntry struct {
	rows                   storage.Reader
	key, stored            []byte
	fetchedRow, decodedRow []byte
}

func (e *storedEntry) Row() (_ []byte, err error) {
	e.decodedRow, err = storage.AppendRow(e.decodedRow[:0], e.rows, e.key, e.stored)
	return e.decodedRow, err
}

// readEntry evaluates an entry of the pass's index in a snapshot, and sets the registers if it matches. It returns the row or its
// outline if it read that.
func (r *rowReader) readEntry(ctx *expression.Context, rows storage.Reader, key, value []byte) (encoded []byte, isMatch bool, err error) {
	table, entry := r.Source.Table, &r.entry
	if entry.rows, entry.key, entry.stored = rows, key, nil; r.pass.Index == table.Primary {
		entry.stored = value
	} else if r.needsCells() {
		if r.primaryKey, err = rowcodec.PrimaryKeyFromIndexEntry(r.primaryKey[:0], table, key, value); err != nil {
			return nil, false, err
		}
		if r.isCovering {
			err = r.decodeKeys(key, r.primaryKey)
		} else {
			err = r.fetchRow()
		}
	}
	var deferred rowSource
	if err == nil {
		encoded, deferred, err = r.selectFilteredRow(entry.stored, entry)
	}
	if err == nil {
		isMatch, err = r.match(ctx, encoded)
	}
	if isMatch {
		encoded, err = r.completeRow(ctx, encoded, deferred)
	}
	return encoded, isMatch, err
}

// selectFilteredRow returns an encoded row that has the cells of stored that the conditions read. deferred is source if a match needs more.
func (r *rowReader) selectFilteredRow(stored []byte, source rowSource) (encoded []byte, deferred rowSource, err error) {
	if !rowcodec.HasOutline(stored) {
		return stored, nil, nil
	}
	outline, err := rowcodec.GetOutline(stored)
	switch {
	case err != nil:
		return nil, nil, err
	case !r.decodeOutline(outline) || r.mayOmitAny(r.Decoded[:r.FilterColumnCount]) || r.filter != nil && r.mayOmitAny(r.filter.Decoded):
		encoded, err = source.Row()
		return encoded, nil, err
	case r.mayOmitAny(r.Decoded[r.FilterColumnCount:]) || r.mayOmitAny(r.DirectColumns):
		return outline, source, nil
	}
	return outline, nil, nil
}

// isOutlineSufficient reports whether outline has all cells that the scan reads.
func (r *rowReader) isOutlineSufficient(outline []byte) bool {
	return r.decodeOutline(outline) && !r.mayOmitAny(r.Decoded) && !r.mayOmitAny(r.DirectColumns) && (r.filter == nil || !r.mayOmitAny(r.filter.Decoded))
}

// decodeOutline reports false if the scan may read any cell. It leaves an error to the decoding of the whole row.
func (r *rowReader) decodeOutline(outline []byte) bool {
	return r.readsListedColumns() && r.decodeCells(outline) == nil
}

func (r *rowReader) readsListedColumns() bool {
	return r.Computed == nil && r.Source.StoredRow == nil && r.pass.Sample == nil && r.pass.Repeated == nil
}

// mayOmitAny reports whether the outline in r.cells may lack the value of one of the columns.
func (r *rowReader) mayOmitAny(ids []expression.ColumnID) bool {
	return slices.ContainsFunc(ids, func(id expression.ColumnID) bool { return r.cells[id-r.Source.Output[0].ID] == nil && r.mayBeLarge(id) })
}

func (r *rowReader) mayBeLarge(id expression.ColumnID) bool {
	return r.Source.Table.Columns[id-r.Source.Output[0].ID].Type.MaxSize() >= rowcodec.MinLargeCellSize
}

// mayReadLargeCells reports false if every outline is sufficient.
func (r *rowReader) mayReadLargeCells() bool {
	return !r.readsListedColumns() || slices.ContainsFunc(r.Decoded, r.mayBeLarge) || slices.ContainsFunc(r.DirectColumns, r.mayBeLarge)
}

// completeRow follows a match of encoded, and returns the row that replaces it. deferred is a result of selectFilteredRow.
func (r *rowReader) completeRow(ctx *expression.Context, encoded []byte, deferred rowSource) (_ []byte, err error) {
	if deferred != nil {
		if encoded, err = deferred.Row(); err == nil {
			err = r.decodeCells(encoded)
		}
	}
	if err == nil {
		err = r.decodeRemainingColumns(ctx)
	}
	return encoded, err
}

// fetchRow makes r.entry that of r.primaryKey.
func (r *rowReader) fetchRow() (err error) {
	entry := &r.entry
	var isFound bool
	if entry.fetchedRow, isFound, err = storage.GetUnjoined(entry.rows, entry.fetchedRow[:0], r.primaryKey); err == nil && !isFound {
		err = fmt.Errorf("index %s of table %s has an entry for the missing row %x", r.pass.Index.Name, r.Source.Table.QualifiedName(), r.primaryKey)
	}
	entry.key, entry.stored = r.primaryKey, entry.fetchedRow
	return err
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
