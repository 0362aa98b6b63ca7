package binder

import (
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// bindConditions returns the conjuncts of a WHERE, ON or HAVING clause. condition may be nil.
func (s *scope) bindConditions(condition ast.Expression, position clause) (conjuncts []plan.Expression) {
	if condition == nil {
		return nil
	}
	inner := s.enterClause(position)
	for _, term := range appendTerms(nil, condition, ast.OperatorAnd) {
		if inner.conjunct = term; position == clauseWhere {
			conjuncts = appendConjuncts(conjuncts, inner.bindWhereTerm(term, false))
		} else {
			conjuncts = appendConjuncts(conjuncts, inner.bindScalar(term))
		}
	}
	if s.writes && s.isInSubquery { // The statement's earlier rows must not change these constants.
		for i := range conjuncts {
			conjuncts[i] = expression.Replace(conjuncts[i], expression.CacheDeterministicCall)
		}
	}
	for i, conjunct := range conjuncts {
		conjuncts[i] = must(expression.NewCondition(s.ctx, s.convertJSONCondition(expression.Replace(conjunct, s.cacheConditionCalls))))
	}
	if position == clauseOn {
		return conjuncts
	}
	s.roundFloatConditions(conjuncts)
	if position == clauseHaving {
		return conjuncts
	}
	if s.roundSimplifiedJoins(conjuncts); s.block.isQuery {
		s.roundLookupTimes(conjuncts, s.visible.tables)
		s.dropUniqueRowDateChecks(conjuncts, s.visible.tables)
	} else {
		conjuncts = s.addStorableTextConditions(conjuncts, s.visible.tables)
	}
	return s.addLookupConditions(conjuncts, s.visible.tables)
}

// cacheConditionCalls is an argument of expression.Replace. In UPDATE and DELETE, MySQL caches only the terms of AND and OR that have no column.
func (s *scope) cacheConditionCalls(e plan.Expression) plan.Expression {
	call, isCall := e.(*expression.Call)
	switch {
	case s.block.isQuery || len(expression.ListColumns(e)) == 0:
		return expression.Replace(e, expression.CacheConditionCall)
	case isCall && (call.Name == ast.OperatorAnd || call.Name == ast.OperatorOr):
		return nil
	}
	return e
}

var logicalFunctions = []string{ast.OperatorAnd, ast.OperatorOr, ast.OperatorNot, "xor", "is true", "is false"}

// convertJSONCondition converts a JSON condition to a number if the version of MySQL does.
func (b *binder) convertJSONCondition(condition plan.Expression) plan.Expression {
	if b.ctx.ComparesJSONConditions() || b.isTableDefinition || condition.Type().Class() != sqlvalue.ClassJSON {
		return condition
	}
	return b.newCall("+", condition, newInteger(0))
}

func appendConjuncts(conjuncts []plan.Expression, e plan.Expression) []plan.Expression {
	call, isCall := e.(*expression.Call)
	if !isCall || call.Name != ast.OperatorAnd {
		return append(conjuncts, e)
	}
	for _, operand := range call.Operands() {
		conjuncts = appendConjuncts(conjuncts, operand)
	}
	return conjuncts
}

// bindWhereTerm binds a part of WHERE. In MySQL, IS NULL also matches the zero date of a NOT NULL column, if the test is a conjunct
// of WHERE once each NOT is pushed down to the predicates. isNegated is true under an odd number of NOTs.
func (s *scope) bindWhereTerm(e ast.Expression, isNegated bool) plan.Expression {
	var name string
	var operands []ast.Expression
	if operation, isOperation := e.(*ast.Operation); isOperation {
		name, operands = operation.Name, operation.Operands
	} else if call, isCall := e.(*ast.Call); isCall && call.Database == "" && call.Name == ast.OperatorIsNull && len(call.Arguments) == 1 {
		name, operands = call.Name, call.Arguments
	}
	switch {
	case name == ast.OperatorNot:
		return s.newCall(name, s.bindWhereTerm(operands[0], !isNegated))
	case name == ast.OperatorAnd && !isNegated, name == ast.OperatorOr && isNegated:
		var terms []plan.Expression
		for _, term := range appendTerms(nil, e, name) {
			terms = append(terms, s.bindWhereTerm(term, isNegated))
		}
		return s.newCall(name, terms...)
	case name == ast.OperatorIsNull && !isNegated:
		value, tested := s.bindOperand(operands[0])
		if tested == nil || tested.merge != notMerged || !tested.isNotNullDate {
			return s.newCall(name, value)
		}
		return s.newCall(ast.OperatorOr, s.newCall(name, value), s.newCall(ast.OperatorEqual, value, newInteger(0)))
	}
	return s.bindScalar(e)
}

// bindTruthTest binds the condition of IF, where NULL counts as false. As in MySQL, AND then evaluates no operand after a NULL.
func (s *scope) bindTruthTest(e ast.Expression) plan.Expression {
	operation, isOperation := e.(*ast.Operation)
	if !isOperation || operation.Name != ast.OperatorAnd && operation.Name != ast.OperatorOr {
		return s.bindExpression(e)
	}
	s.countNode()
	var terms []plan.Expression
	for _, term := range appendTerms(nil, e, operation.Name) {
		bound := s.bindTruthTest(term)
		if operation.Name == ast.OperatorAnd {
			bound = s.newCall("is true", bound)
		}
		terms = append(terms, bound)
	}
	return s.newCall(operation.Name, terms...)
}
