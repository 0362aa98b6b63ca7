package planner

import (
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/executor"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/types/sqlvalue"
)

func (b *Builder) buildSetOperation(node *plan.SetOperation, required expression.ColumnSet) executor.Operator {
	all, keys := expression.NewColumnSet(node.Output...), executor.NewKeys(node.Output)
	var unread expression.ColumnSet
	if node.Operator == plan.Union && !node.IsDistinct {
		unread = all.Difference(required)
	}
	operator, right := b.buildOperand(node.Left, node.Output, unread, false), b.buildOperand(node.Right, node.Output, unread, false)
	if node.Operator == plan.Union {
		operator = &executor.Concatenation{Left: operator, Right: right}
	}
	if node.IsDistinct {
		operator = &executor.Distinct{Input: operator, Keys: keys, Saved: all}
	}
	if node.Operator != plan.Union {
		operator = &executor.Intersection{Left: operator, Right: right, Keys: keys, Saved: all, IsExcept: node.Operator == plan.Except}
	}
	return operator
}

// buildOperand returns an operator that stores the columns of operand in those of output, except unread.
func (b *Builder) buildOperand(operand plan.Node, output []*plan.Column, unread expression.ColumnSet, mayNotFit bool) executor.Operator {
	convert := &executor.Convert{}
	var sources []*plan.Column
	for i, source := range operand.Columns() {
		if target := output[i]; !unread.Contains(target.ID) {
			isFormatted := source.ValueType.Kind == catalog.KindDecimal && target.ValueType.Class() == sqlvalue.ClassString
			sources = append(sources, source)
			convert.Conversions = append(convert.Conversions, executor.Conversion{
				Source: source, Target: target, MayNotFit: mayNotFit, MayBeStored: isFormatted && mayStoreDecimals(operand, nil, false), IsSetOperand: true,
			})
		}
	}
	convert.Input = b.buildAll(operand, expression.NewColumnSet(sources...))
	return convert
}

// mayStoreDecimals reports whether MySQL may read a computed DECIMAL of node from a temporary table. It computes SUM, AVG and
// the expressions above them after that table. quotients and isSorted describe the nodes above.
func mayStoreDecimals(node plan.Node, quotients []plan.Expression, isSorted bool) bool {
	inputs := plan.ListInputs(node)
	switch node := node.(type) {
	case *plan.Distinct, *plan.Window:
		return true
	case *plan.Sort:
		isSorted = true
	case *plan.Project:
		for _, item := range node.Items {
			expression.Visit(item.Value, func(e plan.Expression) {
				if matchCall(e, "/") != nil {
					quotients = append(quotients, e)
				}
			})
		}
	case *plan.Group:
		if isSorted || len(node.Keys) > 0 && mayStoreQuotients(node, quotients) {
			return true
		}
	}
	return isSorted && len(inputs) > 1 || slices.ContainsFunc(inputs, func(input plan.Node) bool { return mayStoreDecimals(input, quotients, isSorted) })
}

func mayStoreQuotients(group *plan.Group, quotients []plan.Expression) bool {
	var results []*plan.Column
	for _, aggregation := range group.Aggregates {
		if results = append(results, aggregation.Column); isExtreme(aggregation.Function) && !aggregation.Function.Arguments[0].Type().IsColumn {
			return true
		}
	}
	return slices.ContainsFunc(group.Keys, func(key plan.Definition) bool { return expression.HasHiddenDigits(key.Column.ValueType) }) ||
		slices.ContainsFunc(quotients, func(e plan.Expression) bool {
			return !expression.ListColumns(e).Intersects(expression.NewColumnSet(results...))
		})
}
