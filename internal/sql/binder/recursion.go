package binder

import (
	"slices"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// recursion is one expansion of a common table expression that reads its own rows.
type recursion struct {
	name    string
	columns []Column
	working *plan.Column
	// blockDepth is that of the blocks that may read the table.
	blockDepth int
}

// unionOperand is an operand of a chain of unions. isDistinct describes the operator before it.
type unionOperand struct {
	query      ast.QueryExpression
	isDistinct bool
}

// listUnionOperands returns the operands of a chain of unions, from left to right.
func listUnionOperands(union *ast.SetOperation) (operands []unionOperand) {
	if left, ok := union.Left.(*ast.SetOperation); ok && left.Operator == ast.Union && left.With == nil && left.Limit == nil {
		operands = listUnionOperands(left)
	} else {
		operands = []unionOperand{{query: union.Left}}
	}
	return append(operands, unionOperand{union.Right, !union.All})
}

func (s scope) bindRecursion(definition *ast.CommonTable) relation {
	// MySQL ignores such a reference if the nested definition is unused.
	rejectIf(containsNode(definition.Query, func(query ast.QueryExpression) bool {
		with := query.GetClauses().With
		return with != nil && readsTable(query, definition.Name) &&
			slices.ContainsFunc(with.Tables, func(nested *ast.CommonTable) bool { return readsTable(nested.Query, definition.Name) })
	}), "a reference to a recursive common table expression in a WITH clause of its own definition")
	union, isOperation := definition.Query.(*ast.SetOperation)
	if !isOperation || union.Operator != ast.Union {
		fail(sqlerror.CTERecursiveRequiresUnion, "Recursive Common Table Expression '%s' should contain a UNION", definition.Name)
	}
	rejectIf(len(union.OrderBy) > 0, "ORDER BY over UNION in recursive Common Table Expression")
	operands := listUnionOperands(union)
	isSeed := func(operand unionOperand) bool { return !readsTable(operand.query, definition.Name) }
	seedCount := slices.IndexFunc(operands, func(operand unionOperand) bool { return !isSeed(operand) })
	if seedCount <= 0 || slices.ContainsFunc(operands[seedCount:], isSeed) {
		fail(sqlerror.CTERecursiveRequiresNonrecursiveFirst, "Recursive Common Table Expression '%s' should have one or more non-recursive query blocks followed by one or more recursive ones",
			definition.Name)
	}
	for _, operand := range operands[seedCount:] {
		if nested, isNested := operand.query.(*ast.SetOperation); isNested && nested.Operator != ast.Union {
			fail(sqlerror.CTERecursiveNotUnion, "Recursive table reference in EXCEPT or INTERSECT operand is not allowed.")
		}
	}
	rejectIf(union.All && slices.ContainsFunc(operands[seedCount:], func(operand unionOperand) bool { return operand.isDistinct }),
		"recursive query blocks with UNION DISTINCT then UNION ALL, in recursive Common Table Expression")

	s = s.defineCommonTables(union.With, queryUse{})
	seed := s.bindUnionOperands(operands[:seedCount])
	expansion := &recursion{
		name: definition.Name, columns: renameColumns(describeRecursion(seed.columns), definition.Columns),
		working: s.Allocator.NewColumn(definition.Name, sqlvalue.TypeNull), blockDepth: s.blockDepth + 1,
	}
	s.commonTables = &commonTable{name: definition.Name, previous: s.commonTables, syntax: definition, recursion: expansion}
	step := s.bindUnionOperands(operands[seedCount:])
	requireColumnCount(step, len(seed.columns))
	node := &plan.Recursion{Seed: seed.node, Step: step.node, IsDistinct: !union.All, Working: expansion.working, Output: s.allocateColumns(expansion.columns)}
	return relation{node: s.addLimit(node, union.Limit), columns: expansion.columns}
}

func (s *scope) bindUnionOperands(operands []unionOperand) relation {
	result := s.bindQuery(operands[0].query, queryUse{isOperand: true})
	for _, operand := range operands[1:] {
		result = s.combineRelations(plan.Union, operand.isDistinct, result, s.bindQuery(operand.query, queryUse{isOperand: true}))
	}
	return result
}

// describeRecursion returns the columns of a recursion. As in MySQL, only its seed decides their types.
func describeRecursion(seed []Column) []Column {
	columns := make([]Column, len(seed))
	for i := range seed {
		columns[i] = Column{Name: seed[i].Name, IsNullable: true, Type: seed[i].Type.With(func(t *sqlvalue.Type) {
			t.IsColumn, t.IsBitLiteral, t.IsBoolean, t.TruncatesToInteger = false, false, false, false
		})}
	}
	return columns
}

// readRecursion binds a reference to a common table expression in its own definition.
func (s *scope) readRecursion(expansion *recursion, alias string) *table {
	if s.block.recursion != nil || s.blockDepth != expansion.blockDepth {
		fail(sqlerror.CTERecursiveRequiresSingleReference, "In recursive query block of Recursive Common Table Expression '%s', the recursive table must be referenced only once, "+
			"and not in any subquery", expansion.name)
	}
	s.block.recursion = expansion
	node := &plan.WorkingScan{Working: expansion.working, Output: s.allocateColumns(expansion.columns)}
	recursive := s.newTable(alias, nil, relation{node: node, columns: expansion.columns})
	recursive.isRecursive = true
	return recursive
}

func (b *block) checkRecursion(query *ast.Select) {
	if b.recursion == nil {
		return
	}
	if b.isGrouped() || len(b.windowCalls) > 0 {
		fail(sqlerror.CTERecursiveForbidsAggregation, "Recursive Common Table Expression '%s' can contain neither aggregation nor window functions in recursive query block",
			b.recursion.name)
	}
	rejectIf(query.Distinct || len(query.OrderBy) > 0 || query.Limit != nil,
		"ORDER BY / LIMIT / SELECT DISTINCT in recursive query block of Common Table Expression")
}
