package dml

import (
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/executor"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/types/sqlvalue"
)

func (p *writePlanner) planChange(bound *plan.Change) *rowChange {
	change, isSorted, mayRepeat := &rowChange{ignoresErrors: bound.Ignores}, false, false
	isUpdate := bound.Targets[0].Assignments != nil
	if !isUpdate {
		change.deletionOrder = interleaveDeletion(p.schema, bound)
	}
	p.err = validateStatefulCalls(bound.Input, listAssignedValues(bound.Targets))
	p.checkStatefulMembers(bound.Input, bound.Targets[0].Scan.Table)
	plan.VisitNodes(bound.Input, func(node plan.Node) {
		_, isJoin := node.(*plan.Join)
		_, isSort := node.(*plan.Sort)
		mayRepeat, isSorted = mayRepeat || isJoin, isSorted || isSort
	})
	input := &plan.Project{Input: bound.Input, Items: p.extractEarlyValues(bound)}
	var expressions []plan.Expression
	for _, table := range bound.Targets {
		assignments, read := p.buildAssignments(table.Assignments, table.Scan.Table, table.Scan.Output)
		sharesTable := slices.ContainsFunc(bound.Targets, func(other plan.Target) bool { return other.Scan != table.Scan && other.Scan.Table == table.Scan.Table })
		change.targets = append(change.targets, target{storedRow: table.Scan.StoredRow.ID, assignments: assignments,
			operands: newRowBinding(table.Scan.Table, table.Scan.Output, read), sharesTable: sharesTable})
		change.saved = change.saved.Union(read).Union(expression.NewColumnSet(table.Scan.StoredRow))
		for _, a := range assignments {
			expressions = append(expressions, a.value)
		}
	}
	keepStraightJoinOrder(input, expressions)
	singleTable := bound.Targets[0].Scan
	if bound.IsPlannedAsQuery {
		singleTable = nil
	}
	change.feedback = newFeedback(bound.Targets[0].Scan.Table, singleTable, input, expressions)
	change.feedback.writesWithinJoin = change.immediateCount > 0 || isUpdate && mayRepeat && change.feedback.hasSideEffects
	expressions = append(expressions, plan.ListTreeExpressions(input)...)
	change.input = p.buildRows(p.cacheConstants(&change.feedback, input), change.saved)
	if change.immediateCount > 0 && !readsTargetsInOrder(change.input) {
		change.deletionOrder = deletionOrder{postponedCount: change.immediateCount}
	}
	change.searchedIndexes = append(executor.ListTargetIndexes(change.input), change.feedback.target.Primary)
	readTables := change.feedback.readTables
	readsTargetTwice := slices.Contains(readTables[slices.Index(readTables, change.feedback.target)+1:], change.feedback.target)
	change.feedback.isBuffered = mayRepeat || readsTargetTwice || isUpdate && change.assignsSearchedKey() ||
		isSorted && (isUpdate || !readsInIndexOrder(bound.Input, bound.Targets[0].Scan))
	if mayRepeat {
		change.rowKey = p.builder.NewColumn(expression.GetTextType(catalog.CollationBinary, sqlvalue.CoercibilityImplicit))
		if isUpdate {
			p.orderJoinedValues(change, bound, len(input.Items) > 0)
		}
	} else if !slices.ContainsFunc(expressions, func(e plan.Expression) bool { return e != nil && !expression.IsMovable(e) }) {
		change.pureTarget = bound.Targets[0].Scan.Table
	}
	return change
}

// readsInIndexOrder reports whether MySQL may serve the ORDER BY of a DELETE from an index instead of sorting the matches first. That
// takes a LIMIT or a condition on the first key, and no condition for another index.
func readsInIndexOrder(input plan.Node, scan *plan.Scan) bool {
	var tested, firstKey expression.ColumnSet
	plan.VisitNodes(input, func(node plan.Node) {
		switch node := node.(type) {
		case *plan.Filter:
			tested = tested.Union(expression.ListColumns(node.Conditions...))
		case *plan.Sort:
			firstKey = expression.ListColumns(node.Keys[0].Value)
		}
	})
	_, hasLimit := input.(*plan.Limit)
	return (hasLimit || tested.Intersects(firstKey)) && !slices.ContainsFunc(tested.Difference(firstKey), func(id expression.ColumnID) bool {
		return scan.Table.FindIndexStartingWith([]int{scan.FindColumnIndex(id)}) != nil
	})
}

func (c *rowChange) assignsSearchedKey() bool {
	return slices.ContainsFunc(c.searchedIndexes, func(index *catalog.Index) bool {
		return index.HasComputedKey() || slices.ContainsFunc(index.Parts, func(part catalog.IndexPart) bool {
			column := &c.feedback.target.Columns[part.Column]
			return column.Generated != nil || column.OnUpdateCurrentTimestamp ||
				slices.ContainsFunc(c.targets[0].assignments, func(a assignment) bool { return a.columnIndex == part.Column })
		})
	})
}

// extractEarlyValues replaces each assigned value with a subquery on a table of the UPDATE by a column, and returns the definitions of
// those columns. MySQL materializes such a subquery first, so the value is evaluated for all rows before the first write.
func (p *writePlanner) extractEarlyValues(bound *plan.Change) (definitions []plan.Definition) {
	var assigned []*plan.Column
	for _, table := range bound.Targets {
		for i, a := range table.Assignments {
			if a.Value != nil && readsTableOf(a.Value, bound.Input) {
				if expression.ListColumns(a.Value).Intersects(expression.NewColumnSet(assigned...)) {
					p.err = sqlerror.NewUnsupported("a value that reads a column assigned earlier and has a subquery on a table of the UPDATE")
				}
				column := p.builder.NewColumn(a.Value.Type())
				definitions, table.Assignments[i].Value = append(definitions, plan.Definition{Column: column, Value: a.Value}), column
			}
			assigned = append(assigned, table.Scan.Output[a.ColumnIndex])
		}
	}
	return definitions
}

func followsStraightJoin(input plan.Node, scan *plan.Scan) (isFound bool) {
	plan.VisitNodes(input, func(node plan.Node) {
		join, isJoin := node.(*plan.Join)
		isFound = isFound || isJoin && join.IsStraight && plan.ListDefinedColumns(join.Right).Contains(scan.Output[0].ID)
	})
	return isFound
}

// readsTableOf reports whether a subquery of value reads a table that is a target in input.
func readsTableOf(value plan.Expression, input plan.Node) (isFound bool) {
	var tables []*catalog.Table
	plan.VisitSubqueries(value, func(subquery plan.Node) {
		plan.VisitAllNodes(subquery, func(node plan.Node) {
			if scan, isScan := node.(*plan.Scan); isScan {
				tables = append(tables, scan.Table)
			}
		})
	})
	plan.VisitNodes(input, func(node plan.Node) {
		scan, isScan := node.(*plan.Scan)
		isFound = isFound || isScan && scan.StoredRow != nil && slices.Contains(tables, scan.Table)
	})
	return isFound
}
