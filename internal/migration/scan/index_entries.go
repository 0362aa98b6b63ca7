package scan

import (
	"context"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/types/rowcodec"
)

// InferredIndex is an index with virtual values that RangeQuery.Read may have to infer, because no lookup identifies their entries.
type InferredIndex struct {
	Index *catalog.Index
	// ColumnIndexes are those virtual columns, without any that the cluster computes on read or that Index has only a prefix of.
	ColumnIndexes []int
}

// ListInferredIndexes returns the indexes of table whose entries may differ from the cluster's although all rows compare equal.
func ListInferredIndexes(table *catalog.Table) (indexes []InferredIndex) {
	for _, v := range assignColumns(table) {
		columnIndexes := slices.DeleteFunc(v.resolvedColumns, func(columnIndex int) bool {
			return table.IsComputedOnRead(columnIndex) ||
				slices.ContainsFunc(v.index.Parts, func(part catalog.IndexPart) bool { return part.Column == columnIndex && part.PrefixLength > 0 })
		})
		if len(columnIndexes) > 0 && (!isCovering(table, v.index) || indexSample{table, v.index, columnIndexes}.mayHaveUnidentifiedEntries()) {
			indexes = append(indexes, InferredIndex{v.index, columnIndexes})
		}
	}
	return indexes
}

// ReadEntries passes each entry of the whole index to visit, as a row with only index.ColumnIndexes.
// InnoDB may hide the entry of a row that has changed since the snapshot.
func (p *RangeQuery) ReadEntries(ctx context.Context, index InferredIndex, visit func(rowcodec.Row)) error {
	return p.conns.use(ctx, p.Table, func(conn *source.Conn) error {
		decoder := newDecoder(p.Table, index.ColumnIndexes, conn.Dialect(), nil, formatAllJSONTypes)
		// The counters of p size the next range query.
		counter := &RangeQuery{limiter: p.limiter}
		query := p.newIndexQuery(index.Index, decoder.selectList, "")
		query.HasTimeLimit, query.AfterRow = false, counter.throttleLargeTable
		_, err := p.snapshot.Read(ctx, conn, query, func(cells [][]byte) error {
			counter.countRow(cells)
			entry, err := decoder.decode(cells)
			if err == nil {
				visit(entry)
			}
			return err
		})
		if err != nil {
			return p.translateMissingIndex(index.Index, err)
		}
		return p.snapshot.FinishRead(ctx, conn, p.Table)
	})
}
