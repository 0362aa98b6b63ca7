package planner

import (
	"slices"

	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// MySQL merges a view or derived table into the query that reads it, and so calls a function of its select list only for joined rows.

// deferMergedCalls returns join with those calls of its operands that it does not read in a Project above it.
func (b *Builder) deferMergedCalls(join *plan.Join) plan.Node {
	if !hasMergedCall(join.Left) && !hasMergedCall(join.Right) {
		return join
	}
	read := expression.ListColumns(join.Conditions...).Union(plan.ListOuterColumns(join.Right))
	deferred := *join
	var calls, rightCalls []plan.Definition
	if deferred.Left, calls = extractMergedCalls(join.Left, read); !join.Kind.IsPartial() {
		deferred.Right, rightCalls = extractMergedCalls(join.Right, read)
	}
	if join.Kind == plan.LeftJoin && slices.ContainsFunc(rightCalls, b.isComputed) {
		isMatched := plan.Definition{Column: b.NewColumn(sqlvalue.TypeSigned), Value: expression.NewConstant(sqlvalue.TypeSigned, int64(1), "1")}
		b.referenceCounts[isMatched.Column.ID]++
		deferred.Right = plan.AddColumns(deferred.Right, []plan.Definition{isMatched})
		for i, call := range rightCalls {
			rightCalls[i].Value = newGuardedValue(isMatched.Column, call.Value)
		}
	}
	return plan.AddColumns(&deferred, append(calls, rightCalls...))
}

func hasMergedCall(node plan.Node) bool {
	switch node := node.(type) {
	case *plan.Filter:
		return hasMergedCall(node.Input)
	case *plan.Project:
		return slices.ContainsFunc(node.Items, func(item plan.Definition) bool { return item.Column.IsMergedCall })
	}
	return false
}

// extractMergedCalls returns node without the merged calls that neither it nor the reader of the columns in read needs.
func extractMergedCalls(node plan.Node, read expression.ColumnSet) (remainder plan.Node, calls []plan.Definition) {
	switch node := node.(type) {
	case *plan.Filter:
		remainder, calls = extractMergedCalls(node.Input, read.Union(expression.ListColumns(node.Conditions...)))
		return plan.AddFilter(remainder, node.Conditions), calls
	case *plan.Project:
		for _, item := range node.Items {
			if !item.IsPassThrough() {
				read = read.Union(expression.ListColumns(item.Value))
			}
		}
		extracted, kept := partition(node.Items, func(item plan.Definition) bool { return item.Column.IsMergedCall && !read.Contains(item.Column.ID) })
		if remainder, calls = extractMergedCalls(node.Input, read); kept != nil {
			remainder = &plan.Project{Input: remainder, Items: kept}
		}
		return remainder, append(calls, slices.DeleteFunc(extracted, plan.Definition.IsPassThrough)...)
	}
	return node, nil
}

// newGuardedValue returns value, or NULL without evaluating it if guard is NULL.
func newGuardedValue(guard *plan.Column, value plan.Expression) plan.Expression {
	guarded, _ := expression.NewFunction(&expression.FunctionDefinition{Name: "if_matched", MaximumCount: 2, Type: value.Type(),
		EvaluateLazily: func(ctx *expression.Context, arguments []plan.Expression) (sqlvalue.Datum, error) {
			if isMatched, err := arguments[0].Eval(ctx); isMatched == nil {
				return nil, err
			}
			return arguments[1].Eval(ctx)
		}}, guard, value) // The count of arguments is right.
	return guarded
}
