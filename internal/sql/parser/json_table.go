package parser

import (
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/lexer"
)

func (c *cursor) parseJSONTable() ast.TableExpression {
	table := &ast.JSONTable{Document: c.parseExpression()}
	c.Expect(",")
	table.Path, table.Columns = c.parseJSONPath(), c.parseJSONColumns()
	c.Expect(")")
	table.Label = c.parseTableAlias()
	if table.Alias = c.foldName(table.Label); table.Alias == "" {
		c.Fail(sqlerror.New(sqlerror.TableFunctionMustHaveAlias, "Every table function must have an alias."))
	}
	return table
}

// parseJSONPath accepts an introducer, which MySQL prints in the definition of a view.
func (c *cursor) parseJSONPath() string {
	path, isLiteral := c.acceptLiteral().(*ast.Literal)
	if !isLiteral || path.Kind != ast.LiteralString {
		c.FailSyntax()
		return ""
	}
	return path.Value
}

func (c *cursor) parseJSONColumns() []ast.JSONColumn {
	c.Expect("columns")
	return parseListInParentheses(c, c.parseJSONColumn)
}

func (c *cursor) parseJSONColumn() ast.JSONColumn {
	if c.Accept("nested", "path") || c.Peek().Kind == lexer.String && c.Accept("nested") {
		return ast.JSONColumn{Path: c.parseJSONPath(), Nested: c.parseJSONColumns()}
	}
	column := ast.JSONColumn{Name: c.parseUnreservedIdentifier(), IsOrdinal: c.Accept("for", "ordinality")}
	if column.IsOrdinal {
		return column
	}
	column.Type, column.TestsExistence = c.parseType(), c.Accept("exists")
	c.Expect("path")
	for column.Path = c.parseJSONPath(); c.IsAt("null", "error", "default"); {
		fallback := c.parseJSONFallback()
		if c.Expect("on"); c.ExpectAny("empty", "error") == "empty" {
			column.OnEmpty = fallback
		} else {
			column.OnError = fallback
		}
	}
	return column
}

func (c *cursor) parseJSONFallback() ast.JSONFallback {
	if !c.Accept("default") {
		return ast.JSONFallback{Fails: c.Advance().Is("error")}
	}
	if kind := c.Peek().Kind; c.Token.Is("-") && (kind == lexer.Decimal || kind == lexer.Float) {
		return ast.JSONFallback{Default: c.parseNegativeNumber(c.Advance()).(*ast.Literal)}
	}
	value, isLiteral := c.parseUnary().(*ast.Literal)
	if !isLiteral {
		c.FailSyntax()
	}
	return ast.JSONFallback{Default: value}
}
