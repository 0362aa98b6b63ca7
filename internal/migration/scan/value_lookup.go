package scan

import (
	"context"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/profile"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/types/rowcodec"
)

// ListLookupColumns returns the ListComparableColumns that any session of the source reads alike, through any index.
func ListLookupColumns(table *catalog.Table) []int {
	return slices.DeleteFunc(ListComparableColumns(table), func(columnIndex int) bool { return dependsOnSettings(table, columnIndex) })
}

// ValueLookup reads the rows of Table that have given values in KeyColumns, which are the leading parts of Index.
type ValueLookup struct {
	Table      *catalog.Table
	Index      *catalog.Index
	KeyColumns []int
	// SelectedColumns include KeyColumns. The other columns of a visited row are NULL.
	SelectedColumns []int
}

// formatConditions omits the invalid dates of a partitioned table, for which MySQL may select the wrong partition.
func (l ValueLookup) formatConditions(keyRows []rowcodec.Row, server *profile.Profile) ([]string, error) {
	columnIndexes := slices.DeleteFunc(slices.Clone(l.KeyColumns), func(columnIndex int) bool {
		return l.Table.Partitioning != nil && slices.ContainsFunc(keyRows, func(row rowcodec.Row) bool {
			return row[columnIndex] != nil && isInvalidDate(&l.Table.Columns[columnIndex].Type, row[columnIndex])
		})
	})
	if len(columnIndexes) == 0 {
		return []string{"TRUE"}, nil
	}
	return formatValueConditions(l.Table, columnIndexes, keyRows, server)
}

// ReadRows calls visit with at least each row that equals one of keyRows in l.KeyColumns. The row is valid during that call.
func (l ValueLookup) ReadRows(ctx context.Context, conn *source.Conn, keyRows []rowcodec.Row, visit func(rowcodec.Row) error) error {
	conditions, err := l.formatConditions(keyRows, conn.Profile())
	if err != nil {
		return err
	}
	from := formatFromIndex(l.Table, l.Index)
	if l.Index.MayBeAbsentOnSource || l.Index.Invisible || l.Index.IsHidden() {
		from = " FROM " + l.Table.QualifiedName() + " AS t"
	}
	decoder := newDecoder(l.Table, l.SelectedColumns, conn.Profile(), nil, formatAllJSONTypes)
	for _, condition := range conditions {
		err := conn.VisitRows(ctx, "SELECT /*+ "+source.TimeLimitHint+" */ "+decoder.selectList+from+" WHERE "+condition, func(cells [][]byte) error {
			row, err := decoder.decode(cells)
			if err != nil {
				return err
			}
			return visit(row)
		})
		if err != nil {
			return err
		}
	}
	return nil
}
