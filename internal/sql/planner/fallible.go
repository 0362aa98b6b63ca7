package planner

import (
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// needsJoinedRow reports whether condition, which reads only input, must be tested after the join. It can fail, and applications rely
// on the join to exclude the rows for which it does. A condition that a functional index may serve stays with its table.
func needsJoinedRow(condition plan.Expression, input plan.Node) bool {
	if !expression.Contains(condition, isFallible) || !expression.ListColumns(condition).IsSubsetOf(plan.ListDefinedColumns(input)) {
		return false
	}
	hasFunctionalIndex := false
	plan.VisitNodes(input, func(node plan.Node) {
		scan, isScan := node.(*plan.Scan)
		hasFunctionalIndex = hasFunctionalIndex || isScan && slices.ContainsFunc(scan.Table.Indexes, (*catalog.Index).HasComputedKey)
	})
	return !hasFunctionalIndex
}

// isFallible reports whether e parses a text column as JSON, or subtracts from an unsigned column.
func isFallible(e plan.Expression) bool {
	call, isCall := e.(*expression.Call)
	if !isCall || len(call.Operands()) == 0 || len(expression.ListColumns(e)) == 0 {
		return false
	}
	return strings.HasPrefix(call.Name, "json_") && isColumn(call.Operands()[0]) && call.Operands()[0].Type().Class() == sqlvalue.ClassString ||
		call.Name == "-" && call.Type().Class() == sqlvalue.ClassInteger && call.Type().Unsigned
}
