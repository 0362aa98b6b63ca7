package dml

import (
	"slices"

	"github.com/transload/transload/internal/base/generic"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/executor"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
)

// MySQL deletes the rows of its constant tables and of the next table as soon as a joined row has them. These are the immediate targets.
// So a stored function sees the earlier deletions, and a cascade can remove the partner of a later row. The other targets follow after the
// join, one table at a time, each in the order of its primary key.

// deletionOrder says when a joined DELETE deletes the rows of its targets. With the zero value, it reads all rows first.
type deletionOrder struct {
	// immediateCount is the number of immediate targets.
	immediateCount int
	// postponedCount is the number of targets that are immediate only in MySQL, because the join cannot run between their deletions here.
	postponedCount int
	// dependsOnPlan is true if MySQL decides by cost whether a subquery sees the immediate deletions.
	dependsOnPlan bool
}

// interleaveDeletion sorts the targets of a DELETE as MySQL deletes them. It marks the tables of change, so that the planner builds a join
// that can run between the deletions.
func interleaveDeletion(schema *catalog.Catalog, change *plan.Change) deletionOrder {
	joined := joinedTables{schema: schema}
	joined.addNode(change.Input)
	order := newJoinOrder(change.Input)
	leading := joined.takeLeadingScans(order)
	readsTargetTwice := slices.ContainsFunc(change.Targets, func(t plan.Target) bool { return joined.isReadTwice(change.Input, t.Scan.Table) })
	mayComeFirst := slices.ContainsFunc(order.listCandidates(), func(operand *joinOperand) bool { return operand.scan == change.Targets[0].Scan })
	sorted := change.Targets
	if leading == nil && !readsTargetTwice && mayComeFirst {
		sorted = sorted[1:]
	}
	slices.SortFunc(sorted, func(a, b plan.Target) int {
		return slices.Index(joined.scans, a.Scan) - slices.Index(joined.scans, b.Scan)
	})
	var delayed []plan.Target
	for _, target := range change.Targets {
		if slices.Contains(leading, target.Scan) {
			joined.immediate = append(joined.immediate, target)
		} else {
			delayed = append(delayed, target)
		}
	}
	if joined.isNextScanOpen && !readsTargetTwice && !order.hasSemiJoin && delayed != nil {
		if joined.sortForBufferedJoin(order, delayed); joined.immediate == nil {
			change.Targets = delayed
		}
	}
	if joined.immediate == nil || readsTargetTwice || !joined.observesOrder(change.Targets) {
		return deletionOrder{}
	}
	change.Targets = slices.Concat(joined.immediate, delayed)
	if order.hasSemiJoin && joined.testsTable(func(scan *plan.Scan) bool { return joined.isChanged(scan.Table) }) {
		return deletionOrder{postponedCount: len(joined.immediate)}
	}
	// MySQL calls a DETERMINISTIC function of a constant table before the first deletion, and materializes only the rows for that table.
	if findFirstScan(change.Input) == nil && (joined.contains(isDeterministicCall) || slices.ContainsFunc(joined.materialized, joined.readsChangedTable)) {
		return deletionOrder{postponedCount: len(joined.immediate)}
	}
	// Without an index, MySQL materializes such a subquery. A volatile join cannot be run twice to compare the two plans.
	dependsOnPlan := joined.testsTable(joined.cascadesToOtherPartners)
	if joined.testsTable(func(scan *plan.Scan) bool { return joined.cascadesToOtherPartners(scan) && joined.lacksLookup(scan) }) ||
		dependsOnPlan && slices.ContainsFunc(plan.ListTreeExpressions(change.Input), expression.MayHaveEffects) {
		return deletionOrder{postponedCount: len(joined.immediate)}
	}
	for i, scan := range append(leading, order.takeOrderedScans()...) {
		scan.Options.ReadOrder = i + 1
	}
	for _, scan := range joined.scans {
		scan.Options.IsChanging = scan != leading[0] && joined.isChanged(scan.Table)
	}
	for _, operand := range order.unread {
		joined.markNestedJoin(operand)
	}
	for _, derived := range joined.materialized {
		derived.Shared.IsEvaluatedOnce = derived.Shared.IsEvaluatedOnce || joined.readsChangedTable(derived)
	}
	if filter, isFilter := change.Input.(*plan.Filter); isFilter {
		for i, condition := range filter.Conditions {
			filter.Conditions[i] = cacheConditionForRow(condition, joined.immediate[0].Scan)
		}
	}
	return deletionOrder{immediateCount: len(joined.immediate), dependsOnPlan: dependsOnPlan}
}

// readsTargetsInOrder reports whether join reads each target with a ReadOrder before all later tables, and so reads its row only once. The
// planner cannot do that for a table within a nested join that it does not flatten.
func readsTargetsInOrder(join executor.Operator) bool {
	scans := executor.ListScans(join)
	for i, scan := range scans {
		if index := scan.Source.Options.ReadOrder; index > 0 && scan.Source.StoredRow != nil && slices.ContainsFunc(scans[:i], func(outer *executor.Scan) bool {
			return outer.Source.Options.ReadOrder == 0 || outer.Source.Options.ReadOrder > index
		}) {
			return false
		}
	}
	return true
}

func isDeterministicCall(e plan.Expression) bool {
	return isVolatileStoredCall(e) && e.(*expression.Function).Definition.IsDeterministic
}

func isVolatileStoredCall(e plan.Expression) bool {
	function, isFunction := e.(*expression.Function)
	return isFunction && function.Definition.IsStored && !function.Definition.IsStable
}

// joinedTables has the tables that MySQL reads again between the deletions from immediate: also those of merged views and correlated subqueries.
type joinedTables struct {
	schema       *catalog.Catalog
	immediate    []plan.Target
	scans        []*plan.Scan
	expressions  []plan.Expression
	materialized []*plan.Derived
	// isNextScanOpen is true if takeLeadingScans has left the choice of the first table after the constant ones to the planner.
	isNextScanOpen bool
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

// takeLeadingScans takes from order the constant tables, and the next table if it is known. Among several
// candidates, MySQL chooses by its statistics. The choice here is a child of a constant target, whose deletion reads the same rows. If that child
// is a target too, it must be the first candidate with an index lookup, which is MySQL's most frequent choice.
func (j *joinedTables) takeLeadingScans(order *joinOrder) []*plan.Scan {
	constants := order.takeScans(order.isConstant)
	isChildOfTarget := func(child *plan.Scan) bool {
		return slices.ContainsFunc(child.Table.ForeignKeys, func(key *catalog.ForeignKey) bool {
			return slices.ContainsFunc(constants, func(parent *plan.Scan) bool { return parent.StoredRow != nil && j.isJoinedByKey(child, parent, key) })
		})
	}
	candidates := order.listCandidates()
	firstLookup := slices.IndexFunc(candidates, func(operand *joinOperand) bool { return order.getLookupKind(operand) != noLookup })
	if next := order.takeScan(func(operand *joinOperand) bool {
		return order.isOnlyCandidate(operand) ||
			isChildOfTarget(operand.scan) && (operand.scan.StoredRow == nil || slices.Index(candidates, operand) == firstLookup)
	}); next != nil {
		return append(constants, next)
	}
	// Reading the join first has the rows of a plan whose first table cascades to no other. Without such a plan, one of the others must run.
	if constants == nil && len(candidates) > 1 && !order.hasSemiJoin && j.cascadesToJoin(candidates[max(firstLookup, 0)].scan) &&
		!slices.ContainsFunc(candidates, func(operand *joinOperand) bool { return j.canPrecedeBufferedJoin(operand.scan) }) {
		return []*plan.Scan{order.takeScan(func(operand *joinOperand) bool { return operand == candidates[max(firstLookup, 0)] })}
	}
	// The cascades of a constant target change what the join reads, so its count and triggers depend on the next table as well.
	if len(candidates) > 1 && !order.hasSemiJoin && candidates[max(firstLookup, 0)].scan != nil &&
		slices.ContainsFunc(constants, func(constant *plan.Scan) bool {
			return constant.StoredRow != nil && slices.ContainsFunc(candidates, func(later *joinOperand) bool {
				return later.scan != nil && later.scan.StoredRow != nil && cascadesFrom(j.schema, later.scan.Table, constant.Table, map[*catalog.Table]bool{})
			})
		}) {
		return append(constants, order.takeScan(func(operand *joinOperand) bool { return operand == candidates[max(firstLookup, 0)] }))
	}
	if order.isOnlyCandidate(nil) && candidates[0].outerJoin != nil {
		if nested := findFirstScan(candidates[0].outerJoin.Right); nested != nil && nested.StoredRow != nil {
			return append(constants, nested)
		}
	}
	j.isNextScanOpen = true
	return constants
}

// cascadesToJoin reports whether scan, which may be nil, is a target whose cascades reach another table of the join.
func (j *joinedTables) cascadesToJoin(scan *plan.Scan) bool {
	return scan != nil && scan.StoredRow != nil && slices.ContainsFunc(j.scans, func(other *plan.Scan) bool {
		return other != scan && cascadesFrom(j.schema, other.Table, scan.Table, map[*catalog.Table]bool{})
	})
}

// canPrecedeBufferedJoin reports whether scan, which may be nil, can be the first table of a join that is read before the first deletion.
// That excludes a target that another one references without a referential action, because its deletion would fail with error 1451.
func (j *joinedTables) canPrecedeBufferedJoin(scan *plan.Scan) bool {
	return scan == nil || scan.StoredRow == nil || !j.cascadesToJoin(scan) && !slices.ContainsFunc(j.scans, func(child *plan.Scan) bool {
		return child != scan && child.StoredRow != nil && slices.ContainsFunc(child.Table.ForeignKeys, func(key *catalog.ForeignKey) bool {
			return key.OnDelete != catalog.ActionCascade && key.OnDelete != catalog.ActionSetNull && j.schema.Table(key.ReferencedDatabase, key.ReferencedTable) == scan.Table
		})
	})
}

// sortForBufferedJoin gives targets the order of a plan of MySQL whose first table cascades to no other. Only such a plan has the
// counts and triggers of a join that is read before the first deletion.
func (j *joinedTables) sortForBufferedJoin(order *joinOrder, targets []plan.Target) {
	if !j.cascadesToJoin(targets[0].Scan) || j.hasOnlyCascadingChildren(targets[0].Scan) {
		return
	}
	var first *plan.Scan
	for _, candidate := range order.listCandidates() {
		if candidate.scan == nil || candidate.scan.StoredRow == nil {
			first = nil
			break
		} else if first == nil && j.canPrecedeBufferedJoin(candidate.scan) {
			first = candidate.scan
		}
	}
	getRank := func(target plan.Target) int {
		return generic.IfElse(target.Scan == first, -1, slices.Index(j.scans, target.Scan))
	}
	slices.SortFunc(targets, func(a, b plan.Target) int { return getRank(a) - getRank(b) })
}

// hasOnlyCascadingChildren reports whether the deletion of a row of parent deletes exactly the rows that are joined to it, which
// makes the order of reading and deleting irrelevant.
func (j *joinedTables) hasOnlyCascadingChildren(parent *plan.Scan) bool {
	return !slices.ContainsFunc(j.scans, func(child *plan.Scan) bool {
		keys := slices.DeleteFunc(slices.Clone(child.Table.ForeignKeys), func(key *catalog.ForeignKey) bool {
			referenced := j.schema.Table(key.ReferencedDatabase, key.ReferencedTable)
			return referenced == nil || referenced != parent.Table && !cascadesFrom(j.schema, referenced, parent.Table, map[*catalog.Table]bool{})
		})
		return child != parent && (len(keys) != 1 || keys[0].OnDelete != catalog.ActionCascade ||
			!slices.ContainsFunc(j.scans, func(scan *plan.Scan) bool { return j.isJoinedByKey(child, scan, keys[0]) }))
	})
}

// markNestedJoin marks all tables of operand as changing if one is. Its join runs for each outer row, and so must scan none of them.
func (j *joinedTables) markNestedJoin(operand *joinOperand) {
	scans := slices.DeleteFunc(slices.Clone(j.scans), func(scan *plan.Scan) bool { return !operand.columns.Contains(scan.Output[0].ID) })
	if slices.ContainsFunc(scans, func(scan *plan.Scan) bool { return scan.Options.IsChanging }) {
		for _, scan := range scans {
			scan.Options.IsChanging = true
		}
	}
}

func (j *joinedTables) contains(matches func(plan.Expression) bool) bool {
	return slices.ContainsFunc(j.expressions, func(e plan.Expression) bool { return expression.Contains(e, matches) })
}

// observesOrder reports whether the result may change if the immediate targets are deleted after the join.
func (j *joinedTables) observesOrder(targets []plan.Target) bool {
	return j.contains(isVolatileStoredCall) || slices.ContainsFunc(j.scans, j.cascadesToOtherPartners) ||
		len(targets) > 1 && slices.ContainsFunc(targets, func(t plan.Target) bool {
			return len(j.schema.Triggers(t.Scan.Table))+len(j.schema.ListReferencesInExecutionOrder(t.Scan.Table)) > 0
		})
}

// testsTable reports whether a subquery that MySQL may materialize has a scan that matches. That is any IN, and EXISTS outside OR.
func (j *joinedTables) testsTable(matches func(*plan.Scan) bool) (isFound bool) {
	for _, condition := range j.expressions {
		expression.Visit(condition, func(e plan.Expression) {
			if _, isExists := e.(*expression.Exists); mayBecomeSemiJoin(e) && (!isExists || !isDisjunction(condition)) {
				plan.VisitSubqueries(e, func(query plan.Node) { isFound = isFound || countScans(query, matches) > 0 })
			}
		})
	}
	return isFound
}

func isDisjunction(condition plan.Expression) bool {
	call, isCall := condition.(*expression.Call)
	return isCall && call.Name == "or"
}

// lacksLookup reports whether no index of scan begins with a column that a condition equates with a column of another table.
func (j *joinedTables) lacksLookup(scan *plan.Scan) bool {
	others := expression.ListColumns(j.expressions...).Difference(expression.NewColumnSet(scan.Output...))
	return getLookupKind(scan, j.expressions, others) == noLookup
}

func (j *joinedTables) readsChangedTable(root *plan.Derived) bool {
	return countScans(root, func(scan *plan.Scan) bool { return j.isChanged(scan.Table) }) > 0
}

// isChanged reports whether an immediate deletion or its cascades can change table, which may be nil.
func (j *joinedTables) isChanged(table *catalog.Table) bool {
	return table != nil && slices.ContainsFunc(j.immediate, func(t plan.Target) bool {
		return table == t.Scan.Table || cascadesFrom(j.schema, table, t.Scan.Table, map[*catalog.Table]bool{})
	})
}

// cascadesToOtherPartners reports whether a cascade reaches child through a foreign key by which it is not joined.
func (j *joinedTables) cascadesToOtherPartners(child *plan.Scan) bool {
	return slices.ContainsFunc(child.Table.ForeignKeys, func(key *catalog.ForeignKey) bool {
		parent := j.schema.Table(key.ReferencedDatabase, key.ReferencedTable)
		return child != j.immediate[0].Scan && hasAction(key) && j.isChanged(parent) &&
			!slices.ContainsFunc(j.scans, func(scan *plan.Scan) bool { return j.isJoinedByKey(child, scan, key) })
	})
}

func (j *joinedTables) isJoinedByKey(child, parent *plan.Scan, key *catalog.ForeignKey) bool {
	if parent.Table != j.schema.Table(key.ReferencedDatabase, key.ReferencedTable) {
		return false
	}
	for i, columnIndex := range key.Columns {
		if !slices.ContainsFunc(j.expressions, func(condition plan.Expression) bool {
			comparison, left, right, _ := expression.MatchComparison(condition)
			childName, parentName := child.Table.Columns[columnIndex].Name, key.ReferencedColumns[i]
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
	return isColumn && scan.FindColumnIndex(column.ID) >= 0 && catalog.EqualNames(scan.Table.Columns[scan.FindColumnIndex(column.ID)].Name, name)
}

// isReadTwice reports whether input has several scans of table outside its materialized tables.
func (j *joinedTables) isReadTwice(input plan.Node, table *catalog.Table) bool {
	readsTable := func(scan *plan.Scan) bool { return scan.Table == table }
	count := countScans(input, readsTable)
	for _, derived := range j.materialized {
		count -= countScans(derived, readsTable)
	}
	return count > 1
}

// countScans includes the scans of subqueries.
func countScans(root plan.Node, matches func(*plan.Scan) bool) (count int) {
	plan.VisitAllNodes(root, func(node plan.Node) {
		if scan, isScan := node.(*plan.Scan); isScan && matches(scan) {
			count++
		}
	})
	return count
}
