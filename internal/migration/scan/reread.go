package scan

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/types/rowcodec"
)

const (
	// maximumDeferredBytes ends a range query early. A range query that is expected to defer rows aims for half of it.
	maximumDeferredBytes = 8 << 20
	// rereadBatchSize keeps the memory of the source's range optimizer small.
	rereadBatchSize = 200
	// valueOverheadBytes is the size of a slice header.
	valueOverheadBytes = 24
)

// deferredRow waits for the end of its range query, because it or an earlier row has a document whose types that query did not select.
type deferredRow struct {
	key     []byte
	row     rowcodec.Row
	isExact bool
	// largeColumns has the positions of the documents that still lack their types after rereadRows.
	largeColumns []int
}

// visitDeferredRows reads the rows that are not exact again, with all their types, and passes all rows to visit in order.
func (p *RangeQuery) visitDeferredRows(ctx context.Context, conn *source.Conn, rows []deferredRow, visit rowVisitor) error {
	var inexact []*deferredRow
	for i := range rows {
		if !rows[i].isExact {
			inexact = append(inexact, &rows[i])
		}
	}
	for batch := range slices.Chunk(inexact, rereadBatchSize) {
		if err := p.rereadRows(ctx, conn, batch); err != nil {
			return err
		}
	}
	for _, deferred := range rows {
		if !deferred.isExact {
			return fmt.Errorf("the source did not find key %s of %s, which it has returned in a scan; its index is corrupt (run CHECK TABLE)",
				DescribeKey(p.Table, deferred.row), p.Table.QualifiedName())
		}
		for _, columnIndex := range deferred.largeColumns {
			clauses, err := formatLookup(p.Table, []Bound{NewBound(p.Table, deferred.row)})
			if err != nil {
				return err
			}
			if err := p.readDocumentTypes(ctx, conn, clauses, deferred.row, columnIndex); err != nil {
				return err
			}
		}
		if err := visit(deferred.key, deferred.row); err != nil {
			return err
		}
	}
	return nil
}

func (p *RangeQuery) rereadRows(ctx context.Context, conn *source.Conn, batch []*deferredRow) error {
	keys := make([]Bound, len(batch))
	for i, deferred := range batch {
		keys[i] = NewBound(p.Table, deferred.row)
	}
	clauses, err := formatLookup(p.Table, keys)
	if err != nil {
		return err
	}
	decoder := newRowDecoder(p.Table, conn.Profile(), nil, formatSmallJSONTypes)
	var key []byte
	return p.visitRows(ctx, conn, p.newQuery(decoder.selectList+clauses), func(cells [][]byte) error {
		row, err := decoder.decode(cells)
		if err != nil {
			return err
		}
		key = rowcodec.AppendPrimaryKey(key[:0], p.Table, row)
		if index, isFound := slices.BinarySearchFunc(batch, key, func(deferred *deferredRow, key []byte) int { return bytes.Compare(deferred.key, key) }); isFound {
			batch[index].row, batch[index].isExact, batch[index].largeColumns = row.Clone(), true, decoder.inexactColumns
		}
		return nil
	})
}
