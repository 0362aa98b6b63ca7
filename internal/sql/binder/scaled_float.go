package binder

import (
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// In WHERE, HAVING and the ON clause of an inner join, MySQL's optimizer converts a literal, parameter or program variable to the type of a
// FLOAT(M,D) column that a comparison operator has beside it. So price = '19.99' finds the row whose single-precision value is 19.98999977.

func isScaledFloatColumn(t *sqlvalue.Type) bool {
	return t.IsColumn && t.Kind == catalog.KindFloat && t.Scale < sqlvalue.VariableScale
}

// isFoldedOperand reports whether the optimizer converts e. It does not convert the result of a function, nor a user variable.
func isFoldedOperand(e plan.Expression) bool {
	if isCallOf(e, "unary -") {
		e = e.Operands()[0]
	}
	switch e.(type) {
	case *expression.Constant, *expression.Parameter:
		return e.Type().IsNumber() || e.Type().Kind.IsString()
	}
	return false
}

// inlineFoldedSubquery replaces (SELECT constant) by the constant among the two operands of comparison, if the other is a FLOAT(M,D) column.
func (s *scope) inlineFoldedSubquery(comparison *ast.Operation, operands []plan.Expression) {
	for i, operand := range comparison.Operands {
		if subquery, isSubquery := operand.(*ast.Subquery); isSubquery && !expression.IsRow(operands[1-i]) && isScaledFloatColumn(operands[1-i].Type()) {
			switch value := findSingleSelectItem(subquery.Query); value.(type) {
			case *ast.Literal, *ast.Parameter:
				operands[i] = s.bindScalar(value)
			}
		}
	}
}

func (b *binder) roundFloatConditions(conditions []plan.Expression) {
	if !b.ctx.FoldsComparedConstants() {
		return
	}
	for i, condition := range conditions {
		conditions[i] = b.roundFloatOperands(condition)
	}
}

// roundOuterJoinEqualities converts the operands that MySQL propagates as constants in the ON clause of an outer join.
// Those are in the equalities among the conjuncts, except for a string that is not a parameter.
func (b *binder) roundOuterJoinEqualities(conditions []plan.Expression) {
	for i, condition := range conditions {
		if isCallOf(condition, ast.OperatorEqual) && !slices.ContainsFunc(condition.Operands(), func(e plan.Expression) bool {
			parameter, isParameter := e.(*expression.Parameter)
			return e.Type().Kind.IsString() && (!isParameter || !parameter.IsPlaceholder)
		}) {
			b.roundFloatConditions(conditions[i : i+1])
		}
	}
}

// roundSimplifiedJoins calls roundFloatConditions for each outer join that conditions turn into an inner join.
func (s *scope) roundSimplifiedJoins(conditions []plan.Expression) {
	for _, join := range slices.Backward(s.block.outerJoins) {
		nullable := expression.NewColumnSet(join.Right.Columns()...)
		if slices.ContainsFunc(conditions, func(e plan.Expression) bool { return new(dependencies).rejectsNulls(e, nullable, false) }) {
			s.roundFloatConditions(join.Conditions)
			conditions = slices.Concat(conditions, join.Conditions)
		}
	}
}

// roundFloatOperands returns condition with that conversion in each of its comparisons.
func (b *binder) roundFloatOperands(condition plan.Expression) plan.Expression {
	return expression.Replace(condition, func(e plan.Expression) plan.Expression {
		operands := e.Operands()
		if isCallOf(e, ast.OperatorNot) && isCallOf(operands[0], ast.OperatorBetween) {
			return e
		}
		columnIndex := slices.IndexFunc(operands, func(operand plan.Expression) bool {
			_, isColumn := operand.(*plan.Column)
			return isColumn && isScaledFloatColumn(operand.Type())
		})
		if columnIndex < 0 {
			return nil
		}
		if comparison, _, _, isComparison := expression.MatchComparison(e); isComparison && isFoldedOperand(operands[1-columnIndex]) {
			operands = slices.Clone(operands)
			operands[1-columnIndex] = expression.RoundToColumn(operands[1-columnIndex], operands[columnIndex].Type())
			return b.newCall(string(comparison), operands...)
		}
		if columnIndex == 0 && isCallOf(e, ast.OperatorBetween) && isLiteralValue(operands[1]) && isLiteralValue(operands[2]) &&
			operands[1].Type().Class() == operands[2].Type().Class() {
			// BETWEEN with two equal literals is an equality. The plan is shared with other literals, so it tests that itself.
			equality := b.roundFloatOperands(b.newCall(ast.OperatorEqual, operands[0], operands[1]))
			return b.newCall(ast.OperatorOr, e, b.newCall(ast.OperatorAnd, b.newCall(ast.OperatorEqual, operands[1], operands[2]), equality))
		}
		return nil
	})
}

// isLiteralValue reports whether e is a literal, or the parameter by which the plan cache has replaced one.
func isLiteralValue(e plan.Expression) bool {
	parameter, isParameter := e.(*expression.Parameter)
	return isFoldedOperand(e) && (!isParameter || !parameter.IsPlaceholder && !parameter.IsProgramVariable())
}
