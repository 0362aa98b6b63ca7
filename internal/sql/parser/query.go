package parser

import (
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/lexer"
)

const (
	maxParameters = 65535
)

// ParseQuery parses text that holds exactly one query.
func ParseQuery(text string, mode Mode) (*ast.Query, error) {
	c := newCursor(text, mode)
	query := c.parseQuery()
	if c.Accept(";"); c.Token.Kind != lexer.End {
		c.FailSyntax()
	}
	return query, c.Err()
}

// ParseExpression parses an expression of a stored table definition, in order to bind it.
func ParseExpression(text string) (ast.Expression, error) {
	c := newCursor(text, Mode{})
	query := c.parseExpressionQuery()
	if c.Token.Kind != lexer.End || query.ParameterCount > 0 {
		c.FailSyntax()
	}
	return getValue(query), c.Err()
}

func (c *cursor) parseQuery() *ast.Query {
	start := c.Cursor
	c.mayDeferRows = c.reserveTokens != nil && c.Previous.Text == ""
	query := c.buildQuery(c.parseStatement)
	if query.IsBulkInsert {
		start := cursor{Cursor: start, text: c.text, mode: c.mode}
		query.Tree, query.BuildTree = nil, func() ast.Statement {
			again := start
			return again.parseQuery().Tree
		}
	}
	return query
}

// buildQuery collects the properties of the tree that parseTree parses.
func (c *cursor) buildQuery(parseTree func() ast.Statement) *ast.Query {
	query := &ast.Query{Offset: c.Token.Offset, FirstParameter: c.parameterCount}
	startOffset, startCount := c.Token.Offset, c.TokenCount
	c.query, c.height, c.isAfterSetOperator = query, 0, false
	query.Tree = parseTree()
	query.Text, query.TokenCount = c.getSourceSince(startOffset), query.TokenCount+c.TokenCount-startCount
	if c.parameterCount += query.ParameterCount; c.parameterCount > maxParameters {
		c.Fail(sqlerror.New(sqlerror.TooManyPlaceholders, "Prepared statement contains too many placeholders"))
	}
	return query
}

func (c *cursor) parseStatement() ast.Statement {
	switch {
	case c.Accept("do"):
		c.query.DiscardsRows = true
		return &ast.Select{Items: c.parseSelectItems()}
	case c.IsAt("insert", "replace"):
		return c.parseInsert()
	case c.Accept("load", "data"):
		return c.parseLoad()
	}
	with := c.parseWith()
	switch {
	case c.Accept("update"):
		return c.parseUpdate(with)
	case c.Accept("delete"):
		return c.parseDelete(with)
	}
	return c.continueQuery(with, nil)
}

// parseExpressionQuery parses an expression of a statement other than a query, such as SET.
func (c *cursor) parseExpressionQuery() *ast.Query { return c.buildExpressionQuery(c.parseExpression) }

func (c *cursor) buildExpressionQuery(parseValue func() ast.Expression) *ast.Query {
	return c.buildQuery(func() ast.Statement {
		c.query.IsExpression = true
		return &ast.Select{Items: []ast.SelectItem{{Value: parseValue()}}}
	})
}

// getValue returns the expression of a result of buildExpressionQuery.
func getValue(q *ast.Query) ast.Expression { return q.Tree.(*ast.Select).Items[0].Value }

// parsePreparedText parses the operand of PREPARE, which is a string or a user variable.
func (c *cursor) parsePreparedText() ast.Expression {
	first := c.Token
	value := c.parseExpression()
	variable, isVariable := value.(*ast.Variable)
	if isString := first.Kind == lexer.String && first.Offset == c.Previous.Offset; !isString && (!isVariable || variable.Scope != ast.ScopeUser) {
		c.FailSyntax()
	}
	return value
}
