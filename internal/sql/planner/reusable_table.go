package planner

import (
	"slices"

	"github.com/transload/transload/internal/sql/executor"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
)

// A derived table, view or common table expression that aggregates its rows is stored once if it has several references, or if a
// correlated subquery or a recursion reads it repeatedly. A reference evaluates it by itself if its conditions make that far cheaper.

// minRestrictionGain is the factor by which the conditions of a reference must reduce the cost.
const minRestrictionGain = 4

// isReusable reports whether storing the rows of a bound table may save evaluations, and changes no result.
func (b *Builder) isReusable(derived *plan.Derived) bool {
	return derived.Shared != nil && (derived.Shared.ReferenceCount > 1 || b.repetitionDepth > 0) && aggregatesRows(derived.Input) &&
		!derived.IsStoredOnce() && b.isPlainRead() && isRestartable(derived) && len(plan.ListOuterColumns(derived)) == 0
}

// aggregatesRows reports whether query, apart from its derived tables, reads stored tables to compute groups, windows or a recursion.
func aggregatesRows(query plan.Node) bool {
	switch query := query.(type) {
	case *plan.Group, *plan.Distinct, *plan.Window, *plan.Recursion:
		return true
	case *plan.SetOperation:
		return query.IsDistinct || aggregatesRows(query.Left) || aggregatesRows(query.Right)
	case *plan.Project, *plan.Filter, *plan.Sort, *plan.Limit:
		return aggregatesRows(plan.ListInputs(query)[0])
	}
	return false
}

// pushIntoReusableTable is pushConditions for a table in reusableTables. Its input remains the same for all of its readers.
func (b *Builder) pushIntoReusableTable(derived *plan.Derived, conditions []plan.Expression) plan.Node {
	var invariant []plan.Expression
	if derived.Shared.ReferenceCount <= 1 {
		columns := expression.NewColumnSet(derived.Columns()...)
		invariant, conditions = partition(conditions, func(e plan.Expression) bool {
			return expression.ListColumns(e).IsSubsetOf(columns) && b.moveBelow(derived, e) != nil
		})
	}
	stored := b.pushIntoInputs(derived, invariant)
	if len(conditions) == 0 || b.lookupDepth > maxLookupDepth || b.restrictedTableCount >= maxLookupCount {
		return plan.AddFilter(stored, conditions)
	}
	b.lookupDepth, b.restrictedTableCount = b.lookupDepth+1, b.restrictedTableCount+1
	defer func() { b.lookupDepth-- }()
	restricted := b.pushIntoInputs(plan.Modify(stored.(*plan.Derived), func(d *plan.Derived) { d.Shared = nil }), conditions)
	if b.estimate(restricted).cost*float64(max(derived.Shared.ReferenceCount, minRestrictionGain)) < b.estimate(stored).cost {
		return restricted
	}
	return plan.AddFilter(stored, conditions)
}

// buildStoredLookup returns nil unless node is a reusable table. The operator emits at least the rows that satisfy conditions, and
// finds them by the equalities with outer columns.
func (b *Builder) buildStoredLookup(node plan.Node, conditions []plan.Expression, required expression.ColumnSet) executor.Operator {
	derived, isDerived := node.(*plan.Derived)
	if !isDerived || !b.reusableTables[derived.Shared] {
		return nil
	}
	columns := expression.NewColumnSet(derived.Columns()...)
	correlated := slices.DeleteFunc(slices.Clone(conditions), func(e plan.Expression) bool {
		return expression.ListColumns(e).IsSubsetOf(columns) || !expression.IsMovable(e) || containsFallibleCall(e)
	})
	keys := b.findHashKeys(columns, newJoinConditions(correlated...))
	if keys == nil {
		return nil
	}
	return &executor.HashLookup{Input: b.buildAll(derived, required), Keys: keys, Saved: required.Intersection(columns)}
}

// reusesHashTable reports whether input is a reusable table in a join that is repeated for other outer rows, so that its hash table is built once.
func (g *joinGraph) reusesHashTable(input *joinInput) bool {
	node := input.node
	if filter, isFilter := node.(*plan.Filter); isFilter {
		node = filter.Input
	}
	derived, isDerived := node.(*plan.Derived)
	return isDerived && g.builder.reusableTables[derived.Shared] && len(input.outer) == 0 &&
		slices.ContainsFunc(g.inputs, func(other *joinInput) bool { return !other.outer.IsSubsetOf(g.columns) })
}
