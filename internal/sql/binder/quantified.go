package binder

import (
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/types/sqlvalue"
)

func (s *scope) bindQuantified(e *ast.Quantified) plan.Expression {
	left, tested := s.bindTestedOperand(e.Left)
	rejectIf(hasLimit(e.Query), "LIMIT & IN/ALL/ANY/SOME subquery") // as MySQL does
	result, test := s.bindNestedQuery(e.Query, queryUse{isPredicate: true}), memberTest{comparison: expression.Comparison(e.Operator)}
	if value := findSingleValue(result.block); value != nil {
		if comparesLoneValueExactly(left, value) {
			value = must(expression.NewScalarSubquery(s.ctx, plan.NewSubquery(result.node)))
		}
		return must(expression.NewComparison(s.ctx, test.comparison, left, value))
	}
	// MySQL compares a number with the first or last of the strings in the order of their collation.
	rejectIf(test.comparison.Swap() != test.comparison && left.Type().IsNumber() && result.columns[0].Type.Kind.IsString(),
		"ANY or ALL that orders a number and the strings of a subquery")
	rejectIf(test.comparison.Swap() != test.comparison && left.Type().Class() == sqlvalue.ClassDateTime && result.columns[0].Type.Kind == catalog.KindTime,
		"ANY or ALL that orders a date and the TIME values of a subquery")
	rejectIf(test.comparison.Swap() != test.comparison && left.Type().IsNumber() &&
		(result.columns[0].Type.Kind == catalog.KindEnum || result.columns[0].Type.Kind == catalog.KindSet),
		"ANY or ALL that orders a number and the ENUM or SET values of a subquery; add 0 to the column")
	if test.comparison.Swap() != test.comparison && (s.clause == clauseWhere || s.clause == clauseOn) && isLogicalTerm(s.conjunct, e) {
		// MySQL computes the minimum or maximum of an uncorrelated union once, even without FROM.
		if _, isSetOperation := result.node.(*plan.SetOperation); isSetOperation {
			if query := plan.NewSubquery(result.node); query.IsVolatile && !query.PreventsCaching && len(query.Outer) == 0 {
				result.node = &plan.Derived{Input: result.node, Shared: &plan.CommonTable{IsEvaluatedOnce: true}}
			}
		}
	}
	if e.All { // value < ALL (query) is NOT (value >= ANY (query)).
		test.comparison = test.comparison.Negate()
		return s.newCall(ast.OperatorNot, s.compareWithMembers(left, result, test))
	}
	test.allowsLookup = test.comparison == expression.Equal && result.block != nil && !result.block.isGrouped()
	test.isJoin = test.allowsLookup && s.becomesJoin(e, tested, result.block.items[0].column)
	keepsMemberDigits := test.isJoin && s.conjunct == e && tested != nil && tested.isIndexedBigInt() ||
		left.Type().Kind == catalog.KindDecimal && result.block != nil && expression.IsConstant(result.block.items[0].value)
	if keepsMemberDigits && len(result.columns) == 1 && (result.columns[0].Type.Kind.IsText() ||
		result.columns[0].Type.Class() == sqlvalue.ClassDouble && left.Type().Kind == catalog.KindBigInt) {
		result.node = s.Allocator.NewProject(result.node, []plan.Expression{convertText(result.node.Columns()[0], exactNumberType, true)})
	}
	if test.isJoin && s.ctx.FoldsComparedConstants() && isScaledFloatColumn(result.columns[0].Type) && isFoldedOperand(left) {
		left = expression.RoundToColumn(left, result.columns[0].Type)
	}
	return s.compareWithMembers(left, result, test)
}

// isLogicalTerm reports whether only AND, OR and NOT lie between condition and term.
func isLogicalTerm(condition, term ast.Expression) bool {
	operation, isOperation := condition.(*ast.Operation)
	return condition == term || isOperation && slices.Contains([]string{ast.OperatorAnd, ast.OperatorOr, ast.OperatorNot}, operation.Name) &&
		slices.ContainsFunc(operation.Operands, func(operand ast.Expression) bool { return isLogicalTerm(operand, term) })
}

// memberTest describes a comparison with ANY.
type memberTest struct {
	comparison expression.Comparison
	// allowsLookup is true for IN with an ungrouped block, and isJoin if MySQL joins that.
	allowsLookup, isJoin bool
}

// compareWithMembers returns value comparison ANY (members). As in MySQL, IN compares each operand of a union in its own types.
func (b *binder) compareWithMembers(value plan.Expression, members relation, test memberTest) plan.Expression {
	operands, elements := appendUnionOperands(nil, members.node), expression.ListElements(value)
	needsConversion := func(operand plan.Node) bool {
		return !slices.EqualFunc(elements, operand.Columns(), func(element plan.Expression, member *plan.Column) bool {
			return element.Type().Class() == member.ValueType.Class() && member.ValueType.Kind != catalog.KindYear
		})
	}
	if len(operands) == 1 || test.comparison != expression.Equal || !expression.IsMovable(value) || !slices.ContainsFunc(operands, needsConversion) {
		return must(expression.NewQuantified(b.ctx, test.comparison, convertTestedText(value, members.columns, test), plan.NewSubquery(members.node)))
	}
	terms := make([]plan.Expression, len(operands))
	for i, operand := range operands {
		part := relation{node: operand}
		for _, member := range operand.Columns() {
			part.columns = append(part.columns, Column{Type: member.ValueType})
		}
		expression.Visit(value, func(plan.Expression) { b.countExpandedNodes(1) })
		terms[i] = b.compareWithMembers(value, part, test)
	}
	return b.newCall(ast.OperatorOr, terms...)
}

// appendUnionOperands appends the operands of nested unions, or else node.
func appendUnionOperands(operands []plan.Node, node plan.Node) []plan.Node {
	if union, isOperation := node.(*plan.SetOperation); isOperation && union.Operator == plan.Union {
		return appendUnionOperands(appendUnionOperands(operands, union.Left), union.Right)
	}
	return append(operands, node)
}

// findSingleValue returns the expression of b if that has no other item and no other clause, or else nil. b may be nil.
func findSingleValue(b *block) plan.Expression {
	if b == nil || len(b.tables)+len(b.where)+len(b.having)+len(b.windowCalls) > 0 || b.isGrouped() || len(b.items) > 1 {
		return nil
	}
	return b.items[0].value
}

// comparesLoneValueExactly reports whether left is a BIGINT column, and value is a constant for MySQL only as the result of its subquery.
func comparesLoneValueExactly(left, value plan.Expression) bool {
	return !expression.IsRow(left) && left.Type().IsColumn && left.Type().Kind == catalog.KindBigInt &&
		isComparedAsDouble(value) && isLookupValue(value) && !expression.IsConstant(value)
}

func hasLimit(query ast.QueryExpression) bool {
	operation, isOperation := query.(*ast.SetOperation)
	return query.GetClauses().Limit != nil || isOperation && (hasLimit(operation.Left) || hasLimit(operation.Right))
}

// bindTestedOperand is bindOperand that also accepts a row.
func (s *scope) bindTestedOperand(e ast.Expression) (plan.Expression, *column) {
	if name, isName := e.(*ast.ColumnName); isName {
		return s.bindName(name)
	}
	return s.bindExpression(e), nil
}

// becomesJoin reports whether MySQL turns e, an IN, into a semi join or an anti join. tested and member are the compared columns.
// They are nil for an expression, which is assumed not to be nullable.
func (s *scope) becomesJoin(e *ast.Quantified, tested, member *column) bool {
	if s.clause != clauseWhere && s.clause != clauseOn {
		return false
	}
	if negation, isOperation := s.conjunct.(*ast.Operation); isOperation && negation.Name == ast.OperatorNot && negation.Operands[0] == e {
		return (tested == nil || !tested.IsNullable) && (member == nil || !member.IsNullable)
	}
	return s.conjunct == e
}
