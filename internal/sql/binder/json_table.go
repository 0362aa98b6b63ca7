package binder

import (
	"errors"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/types/jsonpath"
	"github.com/transload/transload/internal/types/sqlvalue"
)

func (s *scope) bindJSONTable(node *ast.JSONTable) *table {
	bound := &plan.JSONTable{Document: s.bindScalar(node.Document), Table: &expression.JSONTable{}}
	if len(s.views) == 0 && containsNode(node.Document, func(*ast.Select) bool { return true }) {
		fail(sqlerror.WrongArguments, "Incorrect arguments to JSON_TABLE; select its subquery in a preceding derived table")
	}
	bound.Table.Root = s.bindJSONLevel(bound.Table, node.Path, node.Columns)
	columns := make([]Column, len(bound.Table.Columns))
	for i := range columns {
		definition := &bound.Table.Columns[i]
		columns[i] = Column{Name: definition.Name, Type: sqlvalue.NewColumnType(&definition.Type), IsNullable: true}
	}
	bound.Output = s.allocateColumns(requireDistinctNames(columns))
	return s.newTable(node.Alias, nil, relation{node: bound, columns: columns}).setLabel(node.Label)
}

func parseJSONPath(text string) jsonpath.Path {
	path, err := jsonpath.Parse([]byte(text))
	if syntaxError, isSyntaxError := errors.AsType[*jsonpath.SyntaxError](err); isSyntaxError {
		fail(sqlerror.InvalidJSONPath, "Invalid JSON path expression. The error is around character position %d.", syntaxError.Offset)
	}
	return must(path, err)
}

// bindJSONLevel appends columns, and those of their nested paths, to definition.
func (s *scope) bindJSONLevel(definition *expression.JSONTable, path string, columns []ast.JSONColumn) expression.JSONTableLevel {
	level := expression.JSONTableLevel{Path: parseJSONPath(path)}
	for i := range columns {
		if current := &columns[i]; len(current.Nested) > 0 {
			level.Nested = append(level.Nested, s.bindJSONLevel(definition, current.Path, current.Nested))
		} else {
			level.ColumnIndexes = append(level.ColumnIndexes, len(definition.Columns))
			definition.Columns = append(definition.Columns, s.bindJSONColumn(current))
		}
	}
	return level
}

func (s *scope) bindJSONColumn(node *ast.JSONColumn) expression.JSONTableColumn {
	bound := expression.JSONTableColumn{
		Column:    catalog.Column{Name: node.Name, Type: catalog.Type{Kind: catalog.KindBigInt}, Nullable: true},
		IsOrdinal: node.IsOrdinal, TestsExistence: node.TestsExistence,
	}
	if !node.IsOrdinal {
		bound.Type, bound.Path = must(ddl.ParseType(node.Type, s.getTextCollation())), parseJSONPath(node.Path)
		bound.OnEmpty, bound.OnError = s.bindJSONFallback(&bound, node.OnEmpty), s.bindJSONFallback(&bound, node.OnError)
	}
	return bound
}

func (b *binder) bindJSONFallback(target *expression.JSONTableColumn, node ast.JSONFallback) expression.JSONTableFallback {
	if node.Default == nil || node.Default.Kind == ast.LiteralNull {
		return expression.JSONTableFallback{Fails: node.Fails}
	}
	document, syntaxError := b.ctx.ParseJSON(newString(node.Default.Value, catalog.CollationDefault))
	value, err := target.Convert(b.ctx.State, document.GetRoot(&b.ctx.Environment.Context))
	rejectIf(node.Default.Kind != ast.LiteralString || syntaxError != nil || err != nil,
		"a DEFAULT of the JSON_TABLE column '"+target.Name+"' that is not JSON text of the column's type")
	return expression.JSONTableFallback{Value: value}
}
