package binder

import (
	"slices"

	"github.com/transload/transload/internal/base/generic"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
)

// This file has the accesses to assigned user variables in WHERE, in aggregates and in group keys whose order MySQL's plan cannot change.

// groupInput is an argument of an aggregate, or a group key, that accesses an assigned variable. It is computed once for each row.
type groupInput struct {
	plan.Definition
	// item holds the aggregate, or is the key.
	item  *item
	isKey bool
}

// defineGroupInput returns value, or the column of a new groupInput if value accesses an assigned variable.
func (s *scope) defineGroupInput(value plan.Expression, selected *item, isKey bool) plan.Expression {
	if !expression.AssignsVariables(value) {
		return value
	}
	rejectIf(selected == nil || isKey && containsAssignment(selected.syntax), unorderedAssignment)
	column := s.Allocator.NewColumn(value.String(), value.Type())
	s.block.groupInputs = append(s.block.groupInputs, groupInput{plan.Definition{Column: column, Value: value}, selected, isKey})
	return column
}

func containsAssignment(e ast.Expression) bool {
	return containsNode(e, func(*ast.VariableAssignment) bool { return true })
}

func readsAssignedVariable(root plan.Expression) bool {
	return expression.Contains(root, func(e plan.Expression) bool { return len(e.Operands()) == 0 && expression.AssignsVariables(e) })
}

// computeGroupInputs follows MySQL: it stores the select list from left to right before it sorts, and otherwise finds a row's group first.
func (b *block) computeGroupInputs(input plan.Node) plan.Node {
	isSorted := (&plan.Group{Aggregates: b.aggregates, IsBigResult: b.isBigResult}).IsSortedInMySQL()
	getRank := func(input groupInput) int {
		return generic.IfElse(input.isKey && !isSorted, -1, slices.Index(b.items, input.item))
	}
	slices.SortStableFunc(b.groupInputs, func(x, y groupInput) int { return getRank(x) - getRank(y) })
	var definitions []plan.Definition
	for _, computed := range b.groupInputs {
		definitions = append(definitions, computed.Definition)
	}
	return plan.AddColumns(input, definitions)
}

// checkGroupInputs requires one table. If a value depends on a variable, it also requires one aggregate with variables, and that no index
// can give the order of the groups.
func (b *block) checkGroupInputs() {
	argumentCount, readsVariable := 0, false
	for _, input := range b.groupInputs {
		argumentCount, readsVariable = argumentCount+generic.IfElse(input.isKey, 0, 1), readsVariable || readsAssignedVariable(input.Value)
	}
	hasVariableKey := argumentCount < len(b.groupInputs)
	rejectIf(len(b.listRowSources()) > 1 || b.hasRollup || b.isDistinct || len(b.windowCalls) > 0 || argumentCount == 0 ||
		readsVariable && (argumentCount > 1 || b.hasGroupBy && !hasVariableKey) ||
		slices.ContainsFunc(b.items, func(selected *item) bool { return expression.AssignsVariables(selected.value) }), unorderedAssignment)
}

// listRowSources returns the tables of b, without the derived tables that have no FROM clause.
func (b *block) listRowSources() []*table {
	return slices.DeleteFunc(slices.Clone(b.tables), func(joined *table) bool { return joined.block != nil && len(joined.block.tables) == 0 })
}

// checkWhereVariables requires the rows to come from one derived table, which MySQL stores in its order if the statement has an assignment.
// A condition without variables must not follow one with them, because an index may test it first.
func (b *block) checkWhereVariables(query *ast.Select) {
	first := slices.IndexFunc(b.where, expression.AssignsVariables)
	if first < 0 {
		return
	}
	sources := b.listRowSources()
	rejectIf(len(sources) != 1 || sources[0].reference != nil || sources[0].block == nil || len(b.outerJoins) > 0 || slices.ContainsFunc(b.where, expression.HasSubquery) ||
		slices.ContainsFunc(b.where[first:], func(e plan.Expression) bool { return !expression.AssignsVariables(e) }) ||
		b.accessesVariables && (len(query.OrderBy) > 0 || b.isGrouped() || query.Limit != nil && query.Limit.Offset != nil), unorderedAssignment)
}
