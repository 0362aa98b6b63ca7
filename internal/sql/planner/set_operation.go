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
	var operator, right executor.Operator
	if node.Operator == plan.Union {
		operator = b.concatenateOperands(node, node, unread)
	} else {
		operator, right = b.buildOperand(node.Left, node.Output, nil, false), b.buildOperand(node.Right, node.Output, nil, false)
	}
	if node.IsDistinct {
		operator = &executor.Distinct{Input: operator, Keys: keys, Saved: all}
	}
	if node.Operator != plan.Union {
		operator = &executor.Intersection{Left: operator, Right: right, Keys: keys, Saved: all, IsExcept: node.Operator == plan.Except}
	}
	return operator
}

// concatenateOperands converts the operands of node, a link of the chain of unions that ends at root, directly to the columns of root.
// So each row is converted once, and only root removes duplicates.
func (b *Builder) concatenateOperands(root, node *plan.SetOperation, unread expression.ColumnSet) executor.Operator {
	var left executor.Operator
	if previous := matchPreviousUnion(node); previous != nil && (root.IsDistinct || !previous.IsDistinct) {
		left = b.concatenateOperands(root, previous, unread)
	} else {
		left = b.buildOperand(node.Left, root.Output, unread, false)
	}
	return &executor.Concatenation{Left: left, Right: b.buildOperand(node.Right, root.Output, unread, false)}
}

// matchPreviousUnion returns the left operand of a union if it is a union whose equal values remain equal in the columns of node, or else nil.
func matchPreviousUnion(node *plan.SetOperation) *plan.SetOperation {
	previous, isOperation := node.Left.(*plan.SetOperation)
	if !isOperation || node.Operator != plan.Union || previous.Operator != plan.Union ||
		!slices.EqualFunc(previous.Output, node.Output, func(inner, outer *plan.Column) bool {
			a, b := inner.ValueType, outer.ValueType
			return a.Class() == b.Class() && a.Collation == b.Collation && a.IsTimestampColumn() == b.IsTimestampColumn() &&
				(a.Kind != catalog.KindBinary || a.Kind == b.Kind && a.Length == b.Length)
		}) {
		return nil
	}
	return previous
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
