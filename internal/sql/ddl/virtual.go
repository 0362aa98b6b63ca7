package ddl

import "slices"

// planVirtualColumns makes the work evaluate the virtual columns without a stored value that its other expressions read. If MySQL
// would copy the table for a client, it evaluates all of them, so that the statement fails on the same rows.
func (b *tableBuilder) planVirtualColumns() {
	expressions := b.work.ListExpressions()
	// MySQL also copies a table to change a virtual column while it renames any column.
	evaluatesAll := b.isCopied && b.session.isClient() || b.session.IsReplayed && len(b.changedVirtualColumns) > 0 && b.renamesColumn()
	var columnIndexes []int
	for columnIndex := range b.table.Columns {
		column := &b.table.Columns[columnIndex]
		if column.IsVirtual() && (evaluatesAll || slices.ContainsFunc(expressions, column.MayBeReadBy)) {
			columnIndexes = append(columnIndexes, columnIndex)
		}
	}
	for _, columnIndex := range b.table.AddVirtualInputs(columnIndexes) {
		column, source := &b.table.Columns[columnIndex], &b.work.Columns[columnIndex]
		if source.Expression == "" && b.table.IsComputedOnRead(columnIndex) {
			source.Expression, source.IsVirtual = column.Generated.Expression, !b.table.HasStoredValue(columnIndex)
			b.planNullHandling(column, source)
		}
	}
}

func (b *tableBuilder) renamesColumn() bool {
	for columnIndex, source := range b.sources {
		if source != NewColumn && b.old.Columns[source].Name != b.table.Columns[columnIndex].Name {
			return true
		}
	}
	return false
}
