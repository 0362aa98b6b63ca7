package binder

import (
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/plan"
)

// maxJoinedTables is MySQL's limit.
const maxJoinedTables = 61

// joinOperand is a bound table or join.
type joinOperand struct {
	namespace
	node plan.Node
}

// enterFrom binds the FROM clause of the block of s, and moves s to the select list.
func (s *scope) enterFrom(nodes []ast.TableExpression) {
	var result joinOperand
	s.clause, s.isBelowUsing = clauseFrom, false
	for i, node := range nodes {
		s.visible = result.namespace // LATERAL sees the preceding tables.
		if next := s.bindTableExpression(node); i == 0 {
			result = next
		} else {
			result = joinOperand{combineTables(result.namespace, next.namespace), &plan.Join{Left: result.node, Right: next.node}}
		}
	}
	if len(nodes) == 0 {
		result.node = plan.NewSingleRow()
	}
	s.block.tables, s.block.rows = result.tables, result.node
	s.visible, s.clause, s.mayWrite = result.namespace, clauseSelect, false
}

func combineTables(left, right namespace) namespace {
	if len(left.tables)+len(right.tables) > maxJoinedTables {
		fail(sqlerror.TooManyTables, "Too many tables; MySQL can only use %d tables in a join", maxJoinedTables)
	}
	for _, added := range right.tables {
		if slices.ContainsFunc(left.tables, func(other *table) bool { return other.name == added.name && other.database == added.database }) {
			failDuplicateTable(added.name)
		}
	}
	return left.concat(right)
}

func (s scope) bindTableExpression(node ast.TableExpression) joinOperand {
	var bound *table
	firstReference := len(s.References)
	switch node := node.(type) {
	case *ast.Join:
		return s.bindJoin(node)
	case *ast.Table:
		bound = s.bindNamedTable(node).setLabel(node.Label)
	case *ast.DerivedTable:
		bound = s.bindDerivedTable(node)
	case *ast.JSONTable:
		bound = s.bindJSONTable(node)
	}
	if s.changesRows && bound.reference == nil && !bound.isAlwaysMerged() {
		for _, reference := range s.References[firstReference:] {
			reference.isInDerivedSubquery = false
		}
	}
	if s.changesRows && !s.block.isQuery && bound.isAlwaysMerged() && s.isMergingCertain() { // Its subqueries become those of the statement.
		for _, reference := range s.References[firstReference:] {
			reference.isMergedIntoChange = reference.isInDerivedSubquery
		}
	}
	return joinOperand{newNamespace(bound), bound.node}
}

func (s scope) bindJoin(node *ast.Join) joinOperand {
	// The columns of a writable view are expressions above the join, which would not be NULL in a row without a match.
	s.isBelowUsing = s.isBelowUsing || node.Natural || len(node.Using) > 0
	leftScope, rightScope := s, s
	leftScope.mayWrite, rightScope.mayWrite = s.mayWrite && node.Kind != ast.RightJoin, s.mayWrite && node.Kind != ast.LeftJoin
	left := leftScope.bindTableExpression(node.Left)
	if node.Kind != ast.RightJoin {
		rightScope.visible = s.visible.concat(left.namespace)
	}
	right := rightScope.bindTableExpression(node.Right)
	if s.visible = combineTables(left.namespace, right.namespace); node.Kind == ast.RightJoin {
		if left, right = right, left; s.isBelowUsing {
			s.visible.columns = slices.Concat(left.columns, right.columns)
		}
	}
	join := &plan.Join{Left: left.node, Right: right.node}
	if node.Natural || len(node.Using) > 0 {
		s.visible.columns, join.Conditions = s.equateColumns(node, left.namespace, right.namespace)
	} else {
		join.Conditions = s.bindConditions(node.On, clauseOn)
	}
	innerTables := s.visible.tables
	if node.Kind != ast.InnerJoin {
		join.Kind, innerTables = plan.LeftJoin, right.tables
		right.markNullSupplied()
	} else if join.IsStraight = node.Straight || s.block.isStraightJoin; join.IsStraight {
		innerTables = right.tables
		requestJoinOrder(left.node, right.node)
	}
	if node.Kind == ast.InnerJoin {
		s.block.innerJoinConditions = append(s.block.innerJoinConditions, join.Conditions...)
		s.roundSimplifiedJoins(join.Conditions)
		if s.roundFloatConditions(join.Conditions); s.block.isQuery {
			s.roundLookupTimes(join.Conditions, s.visible.tables)
		}
	} else {
		s.block.outerJoins = append(s.block.outerJoins, join)
		s.roundOuterJoinEqualities(join.Conditions)
	}
	join.Conditions = s.addLookupConditions(join.Conditions, innerTables)
	return joinOperand{s.visible, join}
}

// markNullSupplied is called for the nullable side of an outer join.
func (o joinOperand) markNullSupplied() {
	for _, supplied := range o.tables {
		if supplied.isNullSupplied = true; supplied.isRecursive {
			fail(sqlerror.CTERecursiveForbiddenJoinOrder, "In recursive query block of Recursive Common Table Expression '%s', the recursive table must neither be in "+
				"the right argument of a LEFT JOIN, nor be forced to be non-first with join order hints", supplied.name)
		}
		for _, c := range supplied.columns {
			c.IsNullable, c.IsDeclaredNotNull = true, false
		}
	}
	// MySQL loses the row of INTERSECT ALL there if the first operand has at most one.
	plan.VisitNodes(o.node, func(node plan.Node) {
		operation, isOperation := node.(*plan.SetOperation)
		rejectIf(isOperation && operation.Operator == plan.Intersect && !operation.IsDistinct, "INTERSECT ALL in the nullable operand of an outer join")
	})
}

// equateColumns returns the columns and conditions of a join with USING or NATURAL. preserved is the operand whose rows an outer join
// keeps, and so has the values of the common columns.
func (s *scope) equateColumns(join *ast.Join, preserved, other namespace) (columns []*column, conditions []plan.Expression) {
	for _, name := range join.Using {
		preserved.requireColumn(&ast.ColumnName{Name: name}, clauseFrom)
		other.requireColumn(&ast.ColumnName{Name: name}, clauseFrom)
	}
	isEquated := map[*column]bool{}
	for _, candidate := range preserved.columns {
		isListed := slices.ContainsFunc(join.Using, func(name string) bool { return catalog.EqualNames(name, candidate.Name) })
		if !isListed && (!join.Natural || candidate.isInvisible()) {
			continue
		}
		name := &ast.ColumnName{Name: candidate.Name}
		partner := other.findColumn(name, clauseFrom)
		if partner == nil || join.Natural && partner.isInvisible() {
			continue
		}
		if isEquated[partner] {
			failAmbiguous(name, clauseFrom)
		}
		columns, conditions = append(columns, candidate), append(conditions, s.newCall(ast.OperatorEqual, candidate.read(), partner.read()))
		if observer := s.getNameObserver(); observer != nil {
			observer.ObserveCommonColumn(join, candidate.Name, [2]string{candidate.table.name, partner.table.name})
		}
		candidate.isCommon, isEquated[candidate], isEquated[partner] = true, true, true
	}
	remaining := slices.DeleteFunc(slices.Concat(preserved.columns, other.columns), func(c *column) bool { return isEquated[c] })
	return append(columns, remaining...), conditions
}
