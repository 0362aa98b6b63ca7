package binder

import (
	"cmp"
	"slices"

	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/plan"
)

// commonTable is a common table expression, and a link in the list of those that are in scope.
type commonTable struct {
	name     string
	previous *commonTable
	// syntax is nil for a refused name. Each reference binds it again, in definingScope.
	syntax        *ast.CommonTable
	definingScope scope
	shared        plan.CommonTable
	mayRecurse    bool
	// recursion is set in the link through which a definition sees its own name.
	recursion *recursion
}

// defineCommonTables returns the scope that has the names of a WITH clause, which may be nil.
func (s scope) defineCommonTables(with *ast.With, use queryUse) scope {
	if with == nil {
		return s
	}
	isDefined := map[string]bool{}
	for _, definition := range with.Tables {
		if isDefined[definition.Name] {
			failDuplicateTable(definition.Name)
		}
		if isDefined[definition.Name] = true; use.isOperand {
			s.operandTableNames = append(s.operandTableNames, definition.Name)
		}
		s.commonTables = &commonTable{
			name: definition.Name, previous: s.commonTables, syntax: definition, definingScope: s, shared: plan.CommonTable{Name: definition.Name},
			mayRecurse: with.Recursive,
		}
	}
	return s
}

// rejectCommonTables returns a scope that refuses names, which an earlier operand defines. MySQL lets them reach some later operands.
func (s scope) rejectCommonTables(names []string) scope {
	for _, name := range names {
		s.commonTables = &commonTable{name: name, previous: s.commonTables}
	}
	return s
}

func (s *scope) findCommonTable(name ast.Name) *commonTable {
	for link := s.commonTables; link != nil && name.Database == ""; link = link.previous {
		if link.name == name.Name {
			rejectIf(link.syntax == nil, "the name of a common table expression of an earlier operand")
			return link
		}
	}
	return nil
}

func (s *scope) expandCommonTable(definition *commonTable, alias string) *table {
	if definition.recursion != nil {
		return s.readRecursion(definition.recursion, alias)
	}
	s.expansionDepth++
	defer func() { s.expansionDepth-- }()
	inner, syntax := definition.definingScope, definition.syntax
	inner.isInDerivedTable, inner.mayWrite = true, false
	var query relation
	if definition.mayRecurse && readsTable(syntax.Query, syntax.Name) {
		query = inner.bindRecursion(syntax)
	} else {
		inner.derivedDepth, inner.subqueryDerivedDepth = s.derivedDepth+1, s.subqueryDerivedDepth
		query = inner.bindQuery(syntax.Query, queryUse{isTable: true, mayMerge: true, isEvaluatedOnce: s.block.isEvaluatedOnce})
	}
	definition.shared.ReferenceCount++
	query.node = &plan.Derived{Input: query.node, Name: alias, Shared: &definition.shared}
	query.columns = requireDistinctNames(renameColumns(query.columns, syntax.Columns))
	return s.newTable(alias, nil, query)
}

// readsTable reports whether query refers to the unqualified table name, outside the scope of its own definitions of that name.
func readsTable(query ast.QueryExpression, name string) (isFound bool) {
	ast.Walk(query, func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.Table:
			isFound = isFound || node.Name == ast.Name{Name: name}
		case ast.QueryExpression:
			with := cmp.Or(node.GetClauses().With, &ast.With{})
			index := slices.IndexFunc(with.Tables, func(definition *ast.CommonTable) bool { return definition.Name == name })
			for i := 0; i < index || i == index && !with.Recursive; i++ {
				isFound = isFound || readsTable(with.Tables[i].Query, name)
			}
			return index < 0
		}
		return !isFound
	})
	return isFound
}
