package executor

import (
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/expression"
)

// ReadsComputedKeys reports whether operator reads an index of table on an expression, or may read the stored value of a virtual column.
func ReadsComputedKeys(operator Operator, table *catalog.Table) (isRead bool) {
	if ordered, isOrdered := operator.(*OrderedKeyScan); isOrdered {
		operator = ordered.Input
	}
	if scan, isScan := operator.(*Scan); isScan && scan.Source.Table.ID == table.ID {
		isRead = slices.ContainsFunc(scan.Passes, func(pass Pass) bool { return table.IsIndexOnExpression(pass.Index) }) ||
			slices.ContainsFunc(slices.Concat(scan.Decoded, scan.DirectColumns), func(id expression.ColumnID) bool {
				position := scan.Source.FindPosition(id)
				return position >= 0 && table.Columns[position].IsVirtual()
			})
	}
	describe(operator).visitChildren(func(child *Operator, _ string) { isRead = isRead || ReadsComputedKeys(*child, table) })
	return isRead
}
