package planner

import (
	"slices"

	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
)

// rewrite returns a tree with the same rows and columns as root that is ready for build. From here on a Project hides no column: an
// expression may read any column that a node below it defines, except across a set operation.
func (b *Builder) rewrite(root plan.Node) plan.Node { return b.pushConditions(b.normalize(root), nil) }

// normalize applies the rewrites that concern one node each.
func (b *Builder) normalize(node plan.Node) plan.Node {
	original := node
	switch typed := node.(type) {
	case *plan.Derived: // Only one that is stored or changes its rows remains.
		if !b.reusableTables[typed.Shared] && !typed.IsStoredOnce() && (b.listStoredColumns(typed.Columns()) == nil || !isMaterialized(typed.Input)) {
			return b.normalize(typed.Input)
		}
	case *plan.Project:
		node = b.storeOperands(typed, nil)
	}
	switch node := plan.MapInputs(node, b.normalize).(type) {
	case *plan.Filter:
		conditions := b.foldConditions(node.Conditions)
		if unsorted, keys := extractViewOrder(node.Input); keys != nil && slices.ContainsFunc(conditions, expression.HasSubquery) {
			return &plan.Sort{Input: b.unnestSubqueries(unsorted, conditions), Keys: keys}
		}
		return b.unnestSubqueries(node.Input, conditions)
	case *plan.Window:
		if _, keys := extractViewOrder(node.Input); keys != nil && !readsUnmergedTable(original) {
			return &plan.Sort{Input: node, Keys: keys}
		}
		return node
	case *plan.Distinct:
		return plan.MapInputs(node, func(input plan.Node) plan.Node {
			return removeViewOrderOfWindow(input, original.(*plan.Distinct).Input)
		})
	case *plan.Join:
		return b.deferMergedCalls(plan.Modify(node, func(j *plan.Join) { j.Conditions = b.foldConditions(j.Conditions) }))
	case *plan.Sort:
		return sortBeforeProjection(node)
	case *plan.Limit:
		return skipBeforeAssignments(node)
	default:
		return node
	}
}

// sortBeforeProjection computes the items that no key reads after the sort, and so only for the rows that a LIMIT lets through. It
// also drops constant keys.
func sortBeforeProjection(sort *plan.Sort) plan.Node {
	keys := slices.DeleteFunc(slices.Clone(sort.Keys), func(key expression.SortKey) bool { return isLiteral(key.Value) })
	project, isProject := sort.Input.(*plan.Project)
	if len(keys) == 0 {
		return sort.Input
	} else if !isProject {
		return &plan.Sort{Input: sort.Input, Keys: keys}
	}
	needed, late := expression.ListColumns(expression.ListSortValues(keys)...), slices.Clone(project.Items)
	var early []plan.Definition
	for i, item := range slices.Backward(project.Items) {
		if needed.Contains(item.Column.ID) && !item.IsPassThrough() {
			needed, early, late[i].Value = needed.Union(expression.ListColumns(item.Value)), append(early, item), item.Column
		}
	}
	if early == nil {
		return &plan.Project{Input: sortBeforeProjection(&plan.Sort{Input: project.Input, Keys: keys}), Items: late}
	}
	slices.Reverse(early)
	return &plan.Project{Input: &plan.Sort{Input: &plan.Project{Input: project.Input, Items: early}, Keys: keys}, Items: late}
}

// skipBeforeAssignments moves OFFSET below a select list with assignments, which MySQL evaluates only for the rows that it sends.
func skipBeforeAssignments(limit *plan.Limit) plan.Node {
	project, isProject := limit.Input.(*plan.Project)
	if !isProject || limit.Offset == nil || !assignsVariables(project) {
		return limit
	}
	return &plan.Limit{Input: &plan.Project{Input: &plan.Limit{Input: project.Input, Offset: limit.Offset}, Items: project.Items}, Count: limit.Count}
}

func assignsVariables(project *plan.Project) bool {
	return slices.ContainsFunc(project.Items, func(item plan.Definition) bool { return expression.AssignsVariables(item.Value) })
}

// extractViewOrder returns node without its sort, and the keys of that, if node is a sorted view or derived table that MySQL merges.
// Its ORDER BY then orders the result of the outer query.
func extractViewOrder(node plan.Node) (unsorted plan.Node, keys []expression.SortKey) {
	switch typed := node.(type) {
	case *plan.Sort:
		if !isMaterialized(typed.Input) && !plan.IsVolatile(typed) {
			return typed.Input, typed.Keys
		}
	case *plan.Project, *plan.Filter:
		if !slices.ContainsFunc(plan.ListExpressions(node), expression.IsVolatile) {
			unsorted = plan.MapInputs(node, func(input plan.Node) (replaced plan.Node) {
				replaced, keys = extractViewOrder(input)
				return replaced
			})
			return unsorted, keys
		}
	}
	return node, nil
}

func readsUnmergedTable(root plan.Node) (isFound bool) {
	plan.VisitNodes(root, func(node plan.Node) {
		derived, isDerived := node.(*plan.Derived)
		_, isSetOperation := node.(*plan.SetOperation)
		isFound = isFound || isSetOperation || isDerived && derived.Shared != nil && derived.Shared.IsTemporary
	})
	return isFound
}

// removeViewOrderOfWindow returns normalized without the sort that was added above the window of original. MySQL does not pass the
// order of a view to a query with DISTINCT.
func removeViewOrderOfWindow(normalized, original plan.Node) plan.Node {
	if project, isProject := original.(*plan.Project); isProject {
		return removeViewOrderOfWindow(normalized, project.Input)
	}
	if _, isWindow := original.(*plan.Window); isWindow {
		switch normalized := normalized.(type) {
		case *plan.Project:
			return &plan.Project{Input: removeViewOrderOfWindow(normalized.Input, original), Items: normalized.Items}
		case *plan.Sort:
			return normalized.Input
		}
	}
	return normalized
}
