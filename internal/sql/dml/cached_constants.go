package dml

import (
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// MySQL evaluates a user variable or a DETERMINISTIC function of constants in a condition once for a query. In UPDATE and DELETE, it
// does so only if the whole condition is constant, or to find the range of an index, whose rows it then tests again.

// cacheConstants returns query with such operands cached, if its rows may be interleaved with writes.
func (p *writePlanner) cacheConstants(f *feedback, query plan.Node) plan.Node {
	if f.isBuffered || !f.readsState && !slices.ContainsFunc(f.readTables, func(table *catalog.Table) bool { return slices.ContainsFunc(table.ForeignKeys, hasAction) }) {
		return query
	}
	// The planner does not see a cached operand, but the plan is valid only for the types of its variables.
	for _, e := range plan.ListExpressions(query) {
		expression.Visit(e, func(operand plan.Expression) {
			if _, isVariable := operand.(*expression.UserVariable); isVariable {
				p.builder.Facts.Record(operand, false)
			}
		})
	}
	return f.cacheOwnConstants(plan.MapInputs(query, func(input plan.Node) plan.Node { return p.cacheConstants(f, input) }))
}

func (f *feedback) cacheOwnConstants(node plan.Node) plan.Node {
	replace := func(conditions []plan.Expression) (replaced []plan.Expression) {
		for _, condition := range conditions {
			switch cached, columns := expression.Replace(condition, newCachedConstant), expression.ListColumns(condition); {
			case !f.isChange || len(columns) == 0:
				replaced = append(replaced, cached)
			case cached != condition && !expression.IsVolatile(cached) && slices.ContainsFunc(condition.Operands(), f.isIndexedColumn):
				replaced = append(replaced, cached, condition)
			default:
				replaced = append(replaced, condition)
			}
		}
		return replaced
	}
	switch node := node.(type) {
	case *plan.Filter:
		return &plan.Filter{Input: node.Input, Conditions: replace(node.Conditions)}
	case *plan.Join:
		return plan.Modify(node, func(join *plan.Join) { join.Conditions = replace(join.Conditions) })
	}
	return node
}

// newCachedConstant returns nil unless MySQL caches e.
func newCachedConstant(e plan.Expression) plan.Expression {
	variable, isVariable := e.(*expression.UserVariable)
	function, isFunction := e.(*expression.Function)
	isCached := isVariable && !variable.IsAssigned || isFunction && function.Definition.IsDeterministic && len(expression.ListColumns(e)) == 0 &&
		!slices.ContainsFunc(e.Operands(), func(operand plan.Expression) bool { return !expression.IsMovable(operand) })
	if !isCached {
		return nil
	}
	cached, _ := expression.NewFunction(&expression.FunctionDefinition{Name: e.String(), Type: e.Type(), IsStable: true, // It has no arguments to count.
		EvaluateLazily: func(ctx *expression.Context, _ []plan.Expression) (sqlvalue.Datum, error) {
			return expression.GetCached(ctx, &e, func() (sqlvalue.Datum, error) { return e.Eval(ctx) })
		}})
	return cached
}

func (f *feedback) isIndexedColumn(e plan.Expression) bool {
	column, isColumn := e.(*plan.Column)
	return isColumn && f.indexedColumns.Contains(column.ID)
}
