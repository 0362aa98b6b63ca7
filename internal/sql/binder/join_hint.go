package binder

import (
	"slices"

	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/plan"
)

// requestJoinOrder asks the planner to read the tables of later after earlier.
func requestJoinOrder(earlier, later plan.Node) {
	columns := plan.ListDefinedColumns(earlier)
	plan.VisitNodes(later, func(node plan.Node) {
		if scan, isScan := node.(*plan.Scan); isScan {
			scan.Options.Predecessors = scan.Options.Predecessors.Union(columns)
		}
	})
}

// applyJoinHint ignores a hint that names an unknown table, as MySQL does.
func (b *block) applyJoinHint(hint ast.JoinHint) {
	var ordered []*table
	for _, name := range hint.Tables {
		index := slices.IndexFunc(b.tables, func(candidate *table) bool { return candidate.matches(ast.Name{Name: name}) })
		if index < 0 {
			return
		}
		ordered = append(ordered, b.tables[index])
	}
	if hint.Kind == ast.JoinFixedOrder {
		ordered = b.tables
	}
	for i, current := range ordered {
		for _, other := range b.tables {
			switch index := slices.Index(ordered, other); {
			case index > i, index < 0 && hint.Kind == ast.JoinPrefix:
				requestJoinOrder(current.node, other.node)
			case index < 0 && hint.Kind == ast.JoinSuffix:
				requestJoinOrder(other.node, current.node)
			}
		}
	}
}
