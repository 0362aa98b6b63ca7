package binder

import (
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
)

// isSameExpression reports whether a and b always have the same value. As in MySQL, a subquery or a volatile call equals only itself.
func isSameExpression(a, b plan.Expression) bool {
	return a == b || isSameOperation(a, b) && slices.EqualFunc(listComparedOperands(a), listComparedOperands(b), isSameExpression)
}

// matchesKey is isSameExpression for the checks of ONLY_FULL_GROUP_BY, in which MySQL ignores the letter case of strings.
func matchesKey(a, b plan.Expression) bool {
	first, isFirstConstant := a.(*expression.Constant)
	if second, isConstant := b.(*expression.Constant); isConstant && isFirstConstant {
		return strings.EqualFold(first.Text, second.Text)
	}
	return a == b || isSameOperation(a, b) && slices.EqualFunc(listComparedOperands(a), listComparedOperands(b), matchesKey)
}

// isSameOperation compares a and b without their operands.
func isSameOperation(a, b plan.Expression) bool {
	switch a := a.(type) {
	case *expression.Column:
		b, ok := b.(*expression.Column)
		return ok && a.ID == b.ID
	case *expression.Constant:
		b, ok := b.(*expression.Constant)
		text, isString := a.Value.Datum.(string)
		return ok && a.Text == b.Text && a.Type().Kind == b.Type().Kind && a.Type().Collation == b.Type().Collation && (!isString || b.Value.Datum == text)
	case *expression.Parameter:
		b, ok := b.(*expression.Parameter)
		return ok && a.Index == b.Index
	case *expression.Call:
		b, ok := b.(*expression.Call)
		return ok && (a.Name == b.Name || isTruncation(a) && isTruncation(b)) && !a.Function.IsVolatile
	case *expression.Function:
		b, ok := b.(*expression.Function)
		return ok && a.Definition.Name == b.Definition.Name
	case *expression.UserVariable:
		b, ok := b.(*expression.UserVariable)
		return ok && a.Name == b.Name && !a.IsAssigned
	}
	return false
}

// findExpression returns the index of the first element of list that is the same as e, or -1.
func findExpression(list []plan.Expression, e plan.Expression) int {
	return slices.IndexFunc(list, func(element plan.Expression) bool { return isSameExpression(element, e) })
}

func isSameSortKey(a, b expression.SortKey) bool {
	return a.IsDescending == b.IsDescending && isSameExpression(a.Value, b.Value)
}

func isSameAggregate(a, b *expression.Aggregate) bool {
	return a.Name == b.Name && a.IsDistinct == b.IsDistinct && slices.EqualFunc(a.Arguments, b.Arguments, isSameExpression) &&
		slices.EqualFunc(a.OrderBy, b.OrderBy, isSameSortKey)
}

func isSameWindowCall(a, b *plan.WindowCall) bool {
	return isSameAggregate(a.Function, b.Function) && slices.EqualFunc(a.PartitionBy, b.PartitionBy, isSameExpression) &&
		slices.EqualFunc(a.OrderBy, b.OrderBy, isSameSortKey) &&
		a.Frame.IsRange == b.Frame.IsRange && isSameFrameBound(a.Frame.Start, b.Frame.Start) && isSameFrameBound(a.Frame.End, b.Frame.End)
}

func isSameFrameBound(a, b *expression.FrameBound) bool {
	return a == b || a != nil && b != nil && a.Sign == b.Sign && isSameExpression(a.Distance, b.Distance) && isSameExpression(a.Unit, b.Unit)
}

// isSameSyntax reports whether a and b are equal. matchesName compares two names that differ at most in their qualifiers.
func isSameSyntax(a, b ast.Expression, matchesName func(a, b *ast.ColumnName) bool) bool {
	isSameOperand := func(a, b ast.Expression) bool { return isSameSyntax(a, b, matchesName) }
	switch a := a.(type) {
	case *ast.ColumnName:
		b, ok := b.(*ast.ColumnName)
		return ok && catalog.EqualNames(a.Name, b.Name) && matchesName(a, b)
	case *ast.Literal:
		b, ok := b.(*ast.Literal)
		return ok && a.Kind == b.Kind && a.Value == b.Value && a.Collation == b.Collation
	case *ast.Operation:
		b, ok := b.(*ast.Operation)
		return ok && a.Name == b.Name && slices.EqualFunc(a.Operands, b.Operands, isSameOperand)
	case *ast.Call:
		b, ok := b.(*ast.Call)
		return ok && a.Name == b.Name && a.Database == b.Database && a.Distinct == b.Distinct && a.Over == b.Over && a.Separator == b.Separator &&
			len(a.OrderBy)+len(b.OrderBy) == 0 && slices.EqualFunc(a.Arguments, b.Arguments, isSameOperand)
	}
	return false
}

// containsNode reports whether root or one of its descendants is a T that matches.
func containsNode[T ast.Node](root ast.Node, matches func(T) bool) (isFound bool) {
	ast.Walk(root, func(node ast.Node) bool {
		typed, hasType := node.(T)
		isFound = isFound || hasType && matches(typed)
		return !isFound
	})
	return isFound
}
