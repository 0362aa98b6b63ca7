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
		var columnIndexes []int
		for _, columnIndex := range slices.DeleteFunc(v.resolvedColumns, table.IsComputedOnRead) {
			if hasWholeColumn(v.index, columnIndex) {
				columnIndexes = append(columnIndexes, columnIndex)
			} else if other := findIndexWithWholeColumn(table, columnIndex); other != nil {
				indexes = append(indexes, InferredIndex{other, []int{columnIndex}})
			}
		}
		if len(columnIndexes) > 0 && (!isCovering(table, v.index) || indexSample{table, v.index, columnIndexes}.mayHaveUnidentifiedEntries()) {
			indexes = append(indexes, InferredIndex{v.index, columnIndexes})
		}
	}
	return indexes
}

func hasWholeColumn(index *catalog.Index, columnIndex int) bool {
	return slices.ContainsFunc(index.Parts, func(part catalog.IndexPart) bool { return part.Column == columnIndex && part.PrefixLength == 0 })
}

func findIndexWithWholeColumn(table *catalog.Table, columnIndex int) *catalog.Index {
	for _, index := range listSettingDependentIndexes(table) {
		if hasWholeColumn(index, columnIndex) {
			return index
		}
	}
	return nil
}

// UnreadableIndexProblem follows the name of the result of FindUnreadableIndex, and UnreadableIndexHint says how to resolve it.
const (
	UnreadableIndexProblem = "has only a prefix of a virtual column that depends on session settings, and SQL cannot read its entries"
	UnreadableIndexHint    = "in a session with the application's settings, replace that index with one on the whole column, or recreate the column as STORED"
)

// FindUnreadableIndex returns an index with a prefix of a virtual column whose writers' values no index of table on conn has whole, or nil.
func FindUnreadableIndex(conn *source.Conn, table *catalog.Table) *catalog.Index {
	for _, v := range assignColumns(table) {
		for _, columnIndex := range v.resolvedColumns {
			if conn.Profile().ComputesIndexedColumns && !table.IsComputedOnRead(columnIndex) && findIndexWithWholeColumn(table, columnIndex) == nil {
				return v.index
			}
		}
	}
	return nil
}

// ReadEntries passes each entry of the whole index to visit, as a row with only index.ColumnIndexes.
// InnoDB may hide the entry of a row that has changed since the snapshot.
func (p *RangeQuery) ReadEntries(ctx context.Context, index InferredIndex, visit func(rowcodec.Row)) error {
	return p.readVirtualValues(ctx, index, func(selectList string) source.ReadQuery { return p.newIndexQuery(index.Index, selectList, "") }, visit)
}

// ReadComputedValues is ReadEntries for the values that the reader's session computes from each row of the table.
func (p *RangeQuery) ReadComputedValues(ctx context.Context, index InferredIndex, visit func(rowcodec.Row)) error {
	return p.readVirtualValues(ctx, index, func(selectList string) source.ReadQuery {
		return p.newQuery(selectList + " FROM " + p.Table.QualifiedName() + " AS t" + source.IgnoreSecondaryIndexes)
	}, visit)
}

// HasAllDependentColumns reports whether ColumnIndexes has each column of Index whose value depends on session settings.
func (i InferredIndex) HasAllDependentColumns(table *catalog.Table) bool {
	return !slices.ContainsFunc(i.Index.Parts, func(part catalog.IndexPart) bool {
		return dependsOnSettings(table, part.Column) && !slices.Contains(i.ColumnIndexes, part.Column)
	})
}

func (p *RangeQuery) readVirtualValues(ctx context.Context, index InferredIndex, newQuery func(selectList string) source.ReadQuery, visit func(rowcodec.Row)) error {
	return p.conns.use(ctx, p.Table, func(conn *source.Conn) error {
		decoder := newDecoder(p.Table, index.ColumnIndexes, conn.Profile(), nil, formatAllJSONTypes)
		// The counters of p size the next range query.
		counter := &RangeQuery{limiter: p.limiter}
		query := newQuery(decoder.selectList)
		query.HasTimeLimit, query.AfterRow = false, counter.throttleLargeTable
		_, err := p.snapshot.Read(ctx, conn, query, func(cells [][]byte) error {
			counter.countRow(countSentBytes(cells))
			entry, err := decoder.decode(cells)
			if err == nil {
				visit(entry)
			}
			return err
		})
		if err != nil {
			return p.translateMissingIndex(index.Index, err)
		}
		return p.ddlCheck.FinishRead(ctx, conn)
	})
}
