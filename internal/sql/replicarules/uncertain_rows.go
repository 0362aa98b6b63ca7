package replicarules

import (
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/types/rowcodec"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// A row is uncertain if the old source may compute other values for it. The leader compares each written row with a stored generated
// column by its key; see confirm.WrittenRows. Where that does not suffice, the writer's transaction requests a comparison
// of the whole table. See journal/source-table-cache.md.

// IsComparableByKey reports whether SQL can name each row of table. It cannot name every floating-point key.
func IsComparableByKey(table *catalog.Table) bool {
	return !table.HasRowID() && !slices.ContainsFunc(table.Primary.Parts, func(part catalog.IndexPart) bool {
		kind := table.Columns[part.Column].Type.Kind
		return kind == catalog.KindFloat || kind == catalog.KindDouble || kind == catalog.KindSet
	})
}

// needsTableComparison reports whether the old source computes other values for row when a session with stricter date modes has
// opened its table, and a lookup by the primary key cannot show that. It applies to a row for which dependsOnTableCache is false.
func (r *Rules) needsTableComparison(table *catalog.Table, dependencies *ddl.RowDependencies, row rowcodec.Row) bool {
	return len(dependencies.DateParsers) > 0 && (!IsComparableByKey(table) || slices.ContainsFunc(table.Indexes, table.IsIndexOnExpression)) &&
		r.parsesOtherDates(table, dependencies, row, sqlvalue.Mode{NoZeroDate: true, NoZeroInDate: true})
}

// isIdentifiedByJSON reports whether row has a JSON value, and no unique key that tells it from the other rows.
func isIdentifiedByJSON(table *catalog.Table, row rowcodec.Row) bool {
	for columnIndex := range table.Columns {
		if table.Columns[columnIndex].Type.Kind == catalog.KindJSON && row[columnIndex] != nil {
			return !slices.ContainsFunc(table.Indexes, func(index *catalog.Index) bool {
				return index.Unique && !slices.ContainsFunc(index.Parts, func(part catalog.IndexPart) bool { return part.Expression != "" || row[part.Column] == nil })
			})
		}
	}
	return false
}
