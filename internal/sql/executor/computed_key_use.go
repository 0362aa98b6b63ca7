package executor

import (
	"slices"

	"github.com/transload/transload/internal/catalog"
)

// ReadsComputedKeys reports whether operator reads an index of table on an expression.
func ReadsComputedKeys(operator Operator, table *catalog.Table) (isRead bool) {
	if ordered, isOrdered := operator.(*OrderedKeyScan); isOrdered {
		operator = ordered.Input
	}
	if scan, isScan := operator.(*Scan); isScan && scan.Source.Table.ID == table.ID {
		isRead = slices.ContainsFunc(scan.Passes, func(pass Pass) bool { return table.IsIndexOnExpression(pass.Index) })
	}
	describe(operator).visitChildren(func(child *Operator, _ string) { isRead = isRead || ReadsComputedKeys(*child, table) })
	return isRead
}
