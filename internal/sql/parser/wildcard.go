package parser

import (
	"slices"

	"github.com/transload/transload/internal/sql/ast"
)

// Wildcard is one * or table.* in a select list.
type Wildcard struct {
	// Start and End are its offsets in the query.
	Start, End int
	// Query selects only the wildcard from the same tables, with the common table expressions that are in scope.
	Query *ast.Query
	// Right is set only by ListNaturalJoins.
	Right *ast.Query
}

// ListWildcards returns the wildcards of the query in text, in the order of their offsets. It returns none for an invalid query.
func ListWildcards(text string, mode Mode) []Wildcard {
	return slices.DeleteFunc(listImplicitColumns(text, mode), func(found Wildcard) bool { return found.Right != nil })
}

// ListNaturalJoins is ListWildcards for each NATURAL JOIN, with the offsets of ast.Join. Query and Right select the columns of its operands.
func ListNaturalJoins(text string, mode Mode) []Wildcard {
	return slices.DeleteFunc(listImplicitColumns(text, mode), func(found Wildcard) bool { return found.Right == nil })
}

func listImplicitColumns(text string, mode Mode) []Wildcard {
	query, err := ParseQuery(text, mode)
	if err != nil {
		return nil
	}
	wildcards := appendWildcards(nil, query.Tree, nil)
	slices.SortFunc(wildcards, func(left, right Wildcard) int { return left.Start - right.Start })
	return wildcards
}

// appendWildcards appends the wildcards in root. scopes has the enclosing WITH clauses, the outermost first.
func appendWildcards(wildcards []Wildcard, root ast.Node, scopes []*ast.With) []Wildcard {
	isDefinition := map[ast.Node]bool{}
	if query, isQuery := root.(ast.QueryExpression); isQuery && query.GetClauses().With != nil {
		with := query.GetClauses().With
		for i, table := range with.Tables {
			earlier := &ast.With{Recursive: with.Recursive, Tables: with.Tables[:i]}
			wildcards, isDefinition[table.Query] = appendWildcards(wildcards, table.Query, append(scopes, earlier)), true
		}
		scopes = append(scopes, with)
	}
	if block, isBlock := root.(*ast.Select); isBlock {
		for _, item := range block.Items {
			if item.Value == nil && item.End > 0 && block.From != nil {
				wildcards = append(wildcards, newWildcard(item, block.From, scopes))
			}
		}
	}
	ast.Walk(root, func(node ast.Node) bool {
		if join, isJoin := node.(*ast.Join); isJoin && join.Natural {
			found := newWildcard(ast.SelectItem{Start: join.Start, End: join.End}, []ast.TableExpression{join.Left}, scopes)
			found.Right = newWildcard(ast.SelectItem{}, []ast.TableExpression{join.Right}, scopes).Query
			wildcards = append(wildcards, found)
		}
		_, isQuery := node.(ast.QueryExpression)
		if isQuery && node != root && !isDefinition[node] {
			wildcards = appendWildcards(wildcards, node, scopes)
		}
		return !isQuery || node == root
	})
	return wildcards
}

func newWildcard(item ast.SelectItem, tables []ast.TableExpression, scopes []*ast.With) Wildcard {
	var tree ast.QueryExpression = &ast.Select{Items: []ast.SelectItem{item}, From: tables}
	for _, with := range slices.Backward(scopes) {
		tree = attachClauses(tree, ast.Clauses{With: with})
	}
	return Wildcard{Start: item.Start, End: item.End, Query: &ast.Query{Tree: tree}}
}

// CountTables returns the number of tables of any kind in the FROM clauses of the query in text, or 0 if it is invalid.
func CountTables(text string, mode Mode) (tableCount int) {
	query, err := ParseQuery(text, mode)
	if err != nil {
		return 0
	}
	ast.Walk(query.Tree, func(node ast.Node) bool {
		switch node.(type) {
		case *ast.Table, *ast.DerivedTable, *ast.JSONTable:
			tableCount++
		}
		return true
	})
	return tableCount
}
