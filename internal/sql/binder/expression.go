package binder

import (
	"slices"

	"github.com/transload/transload/internal/base/generic"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/builtin"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// bindExpression returns a scalar or a row.
func (s *scope) bindExpression(e ast.Expression) plan.Expression {
	s.countNode()
	s.height.enterExpression()
	defer s.height.leaveExpression()
	switch e := e.(type) {
	case *ast.Literal:
		return s.bindLiteral(e)
	case *ast.Parameter:
		return s.environment.BindParameter(e.Index)
	case *ast.ColumnName:
		value, _ := s.bindName(e)
		return value
	case *ast.Variable:
		return s.bindVariable(e)
	case *ast.VariableAssignment:
		return s.bindVariableAssignment(e)
	case *ast.Operation:
		return s.bindOperation(e)
	case *ast.Call:
		return s.bindCall(e)
	case *ast.Row:
		return expression.NewTuple(s.bindExpressions(e.Elements)...)
	case *ast.Subquery:
		if value := s.findSingleVariableAccess(e.Query); value != nil {
			return s.bindScalar(value)
		}
		return must(expression.NewScalarSubquery(s.ctx, s.bindSubquery(e.Query, queryUse{isScalar: true})))
	case *ast.Exists:
		return &expression.Exists{Query: s.bindSubquery(e.Query, queryUse{isPredicate: true, isExistenceTest: true})}
	case *ast.Quantified:
		return s.bindQuantified(e)
	case *ast.Default:
		return s.bindDefault(e)
	case *ast.InsertedValue:
		return s.bindInsertedValue(e.Column)
	default:
		reject(e.(*ast.Unsupported).Feature)
		return nil
	}
}

func (s *scope) bindExpressions(list []ast.Expression) []plan.Expression {
	bound := make([]plan.Expression, len(list))
	for i, e := range list {
		bound[i] = s.bindExpression(e)
	}
	return bound
}

// bindScalar is bindExpression for a position that does not take a row.
func (s *scope) bindScalar(e ast.Expression) plan.Expression {
	bound := s.bindExpression(e)
	if expression.IsRow(bound) {
		failOnError(expression.ErrOperandColumns)
	}
	return bound
}

// bindOperand is bindScalar that also returns the column that e stands for, or nil.
func (s *scope) bindOperand(e ast.Expression) (plan.Expression, *column) {
	if name, isName := e.(*ast.ColumnName); isName {
		return s.bindName(name)
	}
	return s.bindScalar(e), nil
}

func (b *binder) newCall(name string, operands ...plan.Expression) plan.Expression {
	if !b.ctx.ComparesJSONConditions() && slices.Contains(logicalFunctions, name) {
		operands = slices.Clone(operands)
		for i, operand := range operands {
			operands[i] = b.convertJSONCondition(operand)
		}
	}
	return must(expression.NewCall(b.ctx, name, operands...))
}

func isRowInList(node ast.Node) bool {
	operation, isOperation := node.(*ast.Operation)
	if !isOperation || operation.Name != ast.OperatorIn {
		return false
	}
	_, isRow := operation.Operands[0].(*ast.Row)
	return isRow
}

// bindRowInList binds row IN (members). The plan repeats row for each member, so nested lists grow exponentially.
func (s *scope) bindRowInList(row ast.Expression, members []ast.Expression) plan.Expression {
	firstNodeCount, isNested := s.nodeCount, false
	value := s.bindExpression(row)
	ast.Walk(row, func(node ast.Node) bool {
		isNested = isNested || isRowInList(node)
		return !isNested
	})
	if isNested {
		s.countExpandedNodes((s.nodeCount - firstNodeCount) * (len(members) - 1))
	}
	return must(expression.NewInList(s.ctx, value, s.bindExpressions(members)))
}

func (s *scope) bindOperation(e *ast.Operation) plan.Expression {
	if e.Name == ast.OperatorAnd || e.Name == ast.OperatorOr {
		return s.newCall(e.Name, s.bindExpressions(appendTerms(nil, e, e.Name))...)
	}
	if e.Name == ast.OperatorNaturalMatch || e.Name == ast.OperatorBooleanMatch {
		return s.bindMatch(e)
	}
	if isRowInList(e) {
		return s.bindRowInList(e.Operands[0], e.Operands[1:])
	}
	switch operands := s.bindOperands(e.Name, e.Operands); e.Name {
	case ast.OperatorEqual, ast.OperatorNotEqual, ast.OperatorNullSafeEqual, ast.OperatorLess, ast.OperatorLessOrEqual, ast.OperatorGreater,
		ast.OperatorGreaterOrEqual:
		s.inlineFoldedSubquery(e, operands)
		s.convertComparedVariable(operands)
		return must(expression.NewComparison(s.ctx, expression.Comparison(e.Name), operands[0], operands[1]))
	case ast.OperatorIn:
		return must(expression.NewInList(s.ctx, operands[0], operands[1:]))
	case "cast as char", "cast as char binary":
		if len(s.views) > 0 && operands[2].Type().Kind == sqlvalue.KindNull { // MySQL stores the character set in the view.
			name := &ast.Literal{Kind: ast.LiteralName, Value: s.getTextCollation().CharsetName()}
			operands[2] = s.bindLiteral(name)
		}
		return s.newCall(e.Name, operands...)
	case "regexp_like": // MySQL 5.7 has only the operator.
		return s.newCall(generic.IfElse(s.ctx.MatchesPOSIXRegexps() && !s.isTableDefinition, "posix regexp", e.Name), operands...)
	case "case of":
		s.convertTemporalCase(operands)
		s.convertTimeCase(operands)
		return s.readHiddenFields(e.Operands, s.newCall(e.Name, operands...))
	case "char as text":
		call := s.newCall(e.Name, operands...)
		if len(s.views) > 0 { // MySQL stores the view without USING, so the result conflicts with no collation.
			call.Type().Coercibility = sqlvalue.CoercibilitySystem
		}
		return call
	default:
		return s.readHiddenFields(e.Operands, s.newCall(e.Name, operands...))
	}
}

// convertTemporalCase replaces the dates and times that CASE compares with their text, if the version of MySQL does.
func (s *scope) convertTemporalCase(operands []plan.Expression) {
	if !s.ctx.ComparesDatesAsText() || s.isTableDefinition || slices.ContainsFunc(operands, expression.IsRow) {
		return
	}
	var temporalIndexes []int
	textCount, hasNumber := 0, false
	for i, operand := range operands[:len(operands)-1] {
		switch t := operand.Type(); {
		case i > 0 && i%2 == 0, t.Kind == sqlvalue.KindNull: // Not compared.
		case t.Kind.IsTemporal():
			temporalIndexes = append(temporalIndexes, i)
		case t.Class() == sqlvalue.ClassString:
			textCount++
		case i == 0:
			return
		default:
			hasNumber = true
		}
	}
	if hasNumber {
		rejectIf(len(temporalIndexes) > 0 && textCount > 0, "CASE that compares a date or time with both text and a number as MySQL 5.7 does")
		return
	}
	for _, i := range temporalIndexes {
		operands[i] = s.newCall("concat", operands[i])
	}
}

// convertTimeCase casts the text that CASE compares with a TIME. MySQL keeps its fraction, and text that is no time matches nothing.
func (s *scope) convertTimeCase(operands []plan.Expression) {
	if slices.ContainsFunc(operands, expression.IsRow) || operands[0].Type().Kind != catalog.KindTime {
		return
	}
	for i := 1; i < len(operands)-1; i += 2 {
		if t := operands[i].Type(); t.Class() == sqlvalue.ClassString && t.Kind != sqlvalue.KindNull {
			operands[i] = s.newCall("cast as time", operands[i], newInteger(6))
		}
	}
}

// appendTerms appends the operands of a chain of the associative operator, or else e.
func appendTerms(terms []ast.Expression, e ast.Expression, operator string) []ast.Expression {
	operation, isOperation := e.(*ast.Operation)
	if !isOperation || operation.Name != operator {
		return append(terms, e)
	}
	for _, operand := range operation.Operands {
		terms = appendTerms(terms, operand, operator)
	}
	return terms
}

// bindCall lets a built-in function hide a stored one unless the name is qualified, as MySQL does.
func (s *scope) bindCall(call *ast.Call) plan.Expression {
	switch {
	case call.Database != "":
	case call.Over != nil:
		return s.bindWindowCall(call)
	case builtin.IsAggregate(call.Name):
		return s.bindAggregate(call)
	case call.Name == "grouping":
		return s.bindGrouping(call)
	case call.Name == "if" && len(call.Arguments) == 3:
		operands := []plan.Expression{s.bindTruthTest(call.Arguments[0]), s.bindExpression(call.Arguments[1]), s.bindExpression(call.Arguments[2])}
		copy(operands[1:], expression.ConvertRetypedVariables(call.Name, operands[1:]))
		return s.readHiddenFields(call.Arguments, s.newCall(call.Name, operands...))
	case builtin.IsFunction(call.Name):
		return s.readHiddenFields(call.Arguments, s.newVersionedCall(call.Name, s.bindOperands(call.Name, call.Arguments)))
	}
	return must(s.environment.BindFunction(ast.Name{Database: call.Database, Name: call.Name}, s.bindExpressions(call.Arguments), s.views))
}

// bindDefault binds DEFAULT(column). The callers that accept the bare keyword do not pass it here.
func (s *scope) bindDefault(e *ast.Default) plan.Expression {
	if e.Column == nil {
		fail(sqlerror.TableValueConstructorCannotHaveDefault, "A VALUES clause cannot use DEFAULT values, unless used as a source in an INSERT statement.")
	}
	found := s.visible.requireColumn(e.Column, s.clause)
	definition := found.definition
	rejectIf(definition == nil || definition.Default == nil || definition.Default.CurrentTimestamp || found.table.isNullSupplied,
		"DEFAULT(column) for a column without a constant default")
	rejectIf(definition.Type.Kind == catalog.KindTimestamp && definition.Default.Value != nil, "DEFAULT(column) for a TIMESTAMP column")
	if definition.Default.Expression != "" {
		fail(sqlerror.DefaultAsValueGenerated, "DEFAULT function cannot be used with default value expressions")
	}
	return expression.NewConstant(found.read().Type(), must(s.ctx.Decode(&definition.Type, definition.Default.Value)), "default("+found.value.String()+")")
}

func isDefaultKeyword(e ast.Expression) bool {
	keyword, isDefault := e.(*ast.Default)
	return isDefault && keyword.Column == nil
}

func (s *scope) bindSubquery(query ast.QueryExpression, use queryUse) *expression.Subquery {
	subquery := plan.NewSubquery(s.bindNestedQuery(query, use).node)
	if subquery.IsVolatile && len(subquery.Outer) == 0 && !subquery.PreventsCaching {
		// MySQL caches a set operation or an aggregate even without FROM. That does not hold for IN, which makes it correlated.
		plan.VisitNodes(subquery.Plan, func(node plan.Node) {
			_, isSetOperation := node.(*plan.SetOperation)
			if group, isGroup := node.(*plan.Group); isSetOperation || isGroup && len(group.Aggregates) > 0 {
				subquery.IsVolatile = false
			}
		})
	}
	return subquery
}

func (s *scope) bindNestedQuery(query ast.QueryExpression, use queryUse) relation {
	inner := s.enterSubquery()
	inner.isInSubquery, inner.subqueryDerivedDepth = true, s.derivedDepth
	return inner.bindQuery(query, use)
}
