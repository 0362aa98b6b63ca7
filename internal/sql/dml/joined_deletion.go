package dml

import (
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
)

// MySQL deletes each row of the first table of a join before it reads the next. So a stored function sees the earlier deletions,
// and a cascade can remove the partner of a later row.

// interleaveDeletion reports whether change is a DELETE with a target that MySQL must read first, and whose join can see its effects. It
// then marks the tables of change, so that the planner builds a join that can run between the deletions.
func interleaveDeletion(schema *catalog.Catalog, change *plan.Change) bool {
	target := findFirstScan(change.Input)
	targetIndex := slices.IndexFunc(change.Targets, func(t plan.Target) bool { return t.Scan == target })
	if change.Targets[0].Assignments != nil || targetIndex < 0 || isReadTwice(change.Input, target) {
		return false
	}
	if targetIndex > 0 && change.Targets[targetIndex].IsConstant { // MySQL then deletes a partner first, with its triggers.
		return false
	}
	joined := joinedTables{schema: schema, target: target.Table}
	joined.addNode(change.Input)
	if slices.ContainsFunc(joined.expressions, func(e plan.Expression) bool { return expression.Contains(e, joined.testsChangedTable) }) {
		return false
	}
	isChanging := func(scan *plan.Scan) bool { return scan != target && joined.isChanged(scan.Table) }
	if !slices.ContainsFunc(joined.expressions, func(e plan.Expression) bool { return expression.Contains(e, isVolatileStoredCall) }) &&
		!slices.ContainsFunc(joined.scans, joined.cascadesToOtherPartners) && (len(change.Targets) == 1 || !slices.ContainsFunc(joined.scans, isChanging)) {
		return false
	}
	target.Options.IsReadFirst = true
	change.Targets = slices.Insert(slices.Delete(change.Targets, targetIndex, targetIndex+1), 0, plan.Target{Scan: target})
	for _, scan := range joined.scans {
		scan.Options.IsChanging = isChanging(scan)
	}
	for _, derived := range joined.materialized {
		derived.Shared.IsEvaluatedOnce = derived.Shared.IsEvaluatedOnce || joined.readsChangedTable(derived)
	}
	return true
}

func isVolatileStoredCall(e plan.Expression) bool {
	function, isFunction := e.(*expression.Function)
	return isFunction && function.Definition.IsStored && !function.Definition.IsStable
}

// joinedTables has the tables that MySQL reads again for each row of target: also those of merged views and correlated subqueries.
type joinedTables struct {
	schema       *catalog.Catalog
	target       *catalog.Table
	scans        []*plan.Scan
	expressions  []plan.Expression
	materialized []*plan.Derived
}

func (j *joinedTables) addNode(node plan.Node) {
	switch node := node.(type) {
	case *plan.Scan:
		j.scans = append(j.scans, node)
	case *plan.Derived:
		if node.Shared != nil && !node.Shared.IsMerged && len(plan.ListOuterColumns(node)) == 0 {
			j.materialized = append(j.materialized, node)
			return
		}
	}
	for _, root := range plan.ListExpressions(node) {
		j.expressions = append(j.expressions, root)
		expression.Visit(root, func(e plan.Expression) {
			if subquery, isSubquery := e.(*expression.Subquery); isSubquery && len(subquery.Outer) > 0 {
				j.addNode(subquery.Plan)
			}
		})
	}
	for _, input := range plan.ListInputs(node) {
		j.addNode(input)
	}
}

// testsChangedTable reports whether e is EXISTS or IN of rows that another row's cascades change. MySQL often materializes that before the
// first deletion, so interleaving could delete rows that it keeps.
func (j *joinedTables) testsChangedTable(e plan.Expression) (isFound bool) {
	if mayBecomeSemiJoin(e) {
		plan.VisitSubqueries(e, func(query plan.Node) {
			plan.VisitAllNodes(query, func(node plan.Node) {
				scan, isScan := node.(*plan.Scan)
				isFound = isFound || isScan && j.cascadesToOtherPartners(scan)
			})
		})
	}
	return isFound
}

func (j *joinedTables) readsChangedTable(root plan.Node) (isFound bool) {
	plan.VisitAllNodes(root, func(node plan.Node) {
		scan, isScan := node.(*plan.Scan)
		isFound = isFound || isScan && j.isChanged(scan.Table)
	})
	return isFound
}

// isChanged reports whether the deletion or its cascades can change table, which may be nil.
func (j *joinedTables) isChanged(table *catalog.Table) bool {
	return table == j.target || table != nil && cascadesFrom(j.schema, table, j.target, map[*catalog.Table]bool{})
}

// cascadesToOtherPartners reports whether a cascade reaches child through a foreign key by which it is not joined.
func (j *joinedTables) cascadesToOtherPartners(child *plan.Scan) bool {
	return slices.ContainsFunc(child.Table.ForeignKeys, func(key *catalog.ForeignKey) bool {
		parent := j.schema.Table(key.ReferencedDatabase, key.ReferencedTable)
		return child.Table != j.target && hasAction(key) && j.isChanged(parent) &&
			!slices.ContainsFunc(j.scans, func(scan *plan.Scan) bool {
				return scan.Table == parent && isJoinedByKey(child, scan, key, j.expressions)
			})
	})
}

func isJoinedByKey(child, parent *plan.Scan, key *catalog.ForeignKey, conditions []plan.Expression) bool {
	for i, position := range key.Columns {
		if !slices.ContainsFunc(conditions, func(condition plan.Expression) bool {
			comparison, left, right, _ := expression.MatchComparison(condition)
			childName, parentName := child.Table.Columns[position].Name, key.ReferencedColumns[i]
			return comparison == expression.Equal && (isColumnOf(left, child, childName) && isColumnOf(right, parent, parentName) ||
				isColumnOf(right, child, childName) && isColumnOf(left, parent, parentName))
		}) {
			return false
		}
	}
	return true
}

func isColumnOf(e plan.Expression, scan *plan.Scan, name string) bool {
	column, isColumn := e.(*plan.Column)
	return isColumn && scan.FindPosition(column.ID) >= 0 && strings.EqualFold(scan.Table.Columns[scan.FindPosition(column.ID)].Name, name)
}

func isReadTwice(input plan.Node, target *plan.Scan) (isFound bool) {
	plan.VisitAllNodes(input, func(node plan.Node) {
		scan, isScan := node.(*plan.Scan)
		isFound = isFound || isScan && scan != target && scan.Table == target.Table
	})
	return isFound
}
