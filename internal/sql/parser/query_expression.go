package parser

import (
	"cmp"
	"slices"
	"strconv"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/lexer"
)

// isAtQuery reports whether a query that is not in parentheses is next.
func (c *cursor) isAtQuery() bool {
	return c.IsAt("select", "with", "table") || c.Token.Is("values") && c.Peek().Is("row")
}

// isAtQueryContinuation reports whether the next token extends a query in parentheses to a larger query.
func (c *cursor) isAtQueryContinuation() bool {
	return c.IsAt("union", "intersect", "except", "order", "limit", "for", "lock")
}

func (c *cursor) parseSubquery() ast.QueryExpression {
	return parseInParentheses(c, func() ast.QueryExpression { return c.parseNestedQuery(nil) })
}

// parseNestedQuery parses a subquery or the query of a derived table. first, unless nil, is its first operand, already parsed.
func (c *cursor) parseNestedQuery(first ast.QueryExpression) ast.QueryExpression {
	c.subqueryDepth++
	defer func() { c.subqueryDepth-- }()
	if first == nil {
		return c.parseQueryExpression()
	}
	return c.continueQuery(nil, first)
}

func (c *cursor) parseQueryExpression() ast.QueryExpression {
	defer c.leaveSubtree(c.enterSubtree())
	return c.continueQuery(c.parseWith(), nil)
}

func (c *cursor) parseWith() *ast.With {
	if !c.Accept("with") {
		return nil
	}
	return &ast.With{Recursive: c.Accept("recursive"), Tables: parseList(c, func() *ast.CommonTable {
		table := &ast.CommonTable{Name: c.foldName(c.parseUnreservedIdentifier()), Columns: c.parseOptionalIdentifiers()}
		c.Expect("as")
		table.Query = c.parseSubquery()
		return table
	})}
}

func (c *cursor) parseQueryOperand() ast.QueryExpression {
	switch {
	case c.Token.Is("("):
		return parseInParentheses(c, c.parseQueryExpression)
	case c.Accept("table"):
		if edit := replaceToken(c.Previous, "SELECT * FROM "); c.rewriter != nil && c.rewriter.convertsTableStatements && !slices.Contains(c.rewriter.edits, edit) {
			c.rewriter.edits = append(c.rewriter.edits, edit)
		}
		c.query.HasFromClause = true
		return &ast.Select{Items: []ast.SelectItem{{}}, From: []ast.TableExpression{c.newTable(c.parseTableName(), nil, "")}}
	case c.Accept("values"):
		return &ast.Values{Rows: c.parseRows("row", "(")}
	}
	return c.parseSelect()
}

// continueQuery parses a query after its WITH clause, which may be nil. first, unless nil, is its first operand, which was in
// parentheses.
func (c *cursor) continueQuery(with *ast.With, first ast.QueryExpression) ast.QueryExpression {
	isParenthesized := first != nil || c.Token.Is("(")
	if first == nil {
		first = c.parseQueryOperand()
	}
	query := c.continueIntersection(first)
	for ; c.IsAt("union", "except"); c.addTreeLevel() {
		operation := c.parseSetOperator(query)
		operation.Right, query = c.continueIntersection(c.parseQueryOperand()), operation
	}
	if _, isBlock := query.(*ast.Select); isBlock && isParenthesized && c.Token.Is("order") {
		query = &ast.Parenthesized{Query: query} // The keys see only the result columns.
	}
	query = attachClauses(query, ast.Clauses{With: with, OrderBy: c.parseOrderBy(), Limit: c.parseLimit()})
	c.parseInto()
	for c.IsAt("for", "lock") {
		block := findLastBlock(query)
		if lock := c.parseLock(); block != nil {
			block.Locks = append(block.Locks, lock)
		}
	}
	c.parseInto()
	return query
}

func (c *cursor) continueIntersection(query ast.QueryExpression) ast.QueryExpression {
	for ; c.Token.Is("intersect"); c.addTreeLevel() {
		operation := c.parseSetOperator(query)
		operation.Right, query = c.parseQueryOperand(), operation
	}
	return query
}

var setOperators = map[string]ast.SetOperator{"union": ast.Union, "intersect": ast.Intersect, "except": ast.Except}

func (c *cursor) parseSetOperator(left ast.QueryExpression) *ast.SetOperation {
	if c.query.Into != nil && c.subqueryDepth == 0 {
		c.failMisplacedInto()
	}
	c.isAfterSetOperator = c.isAfterSetOperator || c.subqueryDepth == 0
	return &ast.SetOperation{Left: left, Operator: lexer.LookupToken(setOperators, c.Advance()), All: c.AcceptAny("all", "distinct") == "all"}
}

// attachClauses merges outer with the clauses of query, which has some only if it was in parentheses.
func attachClauses(query ast.QueryExpression, outer ast.Clauses) ast.QueryExpression {
	inner := query.GetClauses()
	if outer.With != nil && inner.With != nil || outer.OrderBy != nil && (inner.OrderBy != nil || inner.Limit != nil) ||
		outer.Limit != nil && inner.Limit != nil {
		return &ast.Parenthesized{Clauses: outer, Query: query}
	}
	inner.With, inner.Limit = cmp.Or(inner.With, outer.With), cmp.Or(inner.Limit, outer.Limit)
	if outer.OrderBy != nil {
		inner.OrderBy = outer.OrderBy
	}
	return query
}

// findLastBlock returns nil if query ends with VALUES.
func findLastBlock(query ast.QueryExpression) *ast.Select {
	switch query := query.(type) {
	case *ast.SetOperation:
		return findLastBlock(query.Right)
	case *ast.Parenthesized:
		return findLastBlock(query.Query)
	}
	block, _ := query.(*ast.Select)
	return block
}

func (c *cursor) parseOrderBy() []ast.Order {
	if !c.Accept("order") {
		return nil
	}
	c.Expect("by")
	return parseList(c, func() ast.Order {
		return ast.Order{Key: c.parseExpression(), Descending: c.AcceptAny("asc", "desc") == "desc"}
	})
}

func (c *cursor) parseLimit() *ast.Limit {
	if !c.Accept("limit") {
		return nil
	}
	limit := &ast.Limit{Count: c.parseRowCount()}
	if c.Accept(",") {
		limit.Offset = limit.Count
		limit.Count = c.parseRowCount()
	} else if c.Accept("offset") {
		limit.Offset = c.parseRowCount()
	}
	return limit
}

func (c *cursor) parseRowCount() ast.Expression {
	switch {
	case c.isAtSpan():
		return c.appendSpan(nil)[0]
	case c.Token.Is("?"):
		return c.parsePlaceholder()
	case c.isAtIdentifier():
		return &ast.ColumnName{Name: c.parseIdentifier()}
	}
	if _, err := strconv.ParseUint(c.Token.Text, 10, 64); err != nil {
		c.FailSyntax()
	}
	return c.parseIntegerLiteral()
}

func (c *cursor) parseLock() ast.Lock {
	c.checkLimits()
	if c.query.Locks = true; c.Advance().Is("lock") {
		c.Expect("in", "share", "mode")
		return ast.Lock{Shared: true}
	}
	lock := ast.Lock{Shared: c.ExpectAny("share", "update") == "share"}
	if c.Accept("of") {
		lock.Tables = parseList(c, c.parseTargetTable)
	}
	lock.NoWait = c.Accept("nowait")
	lock.SkipLocked = !lock.NoWait && c.Accept("skip", "locked")
	return lock
}

func (c *cursor) failMisplacedInto() {
	c.Fail(sqlerror.New(sqlerror.MisplacedInto, "Misplaced INTO clause, INTO is not allowed inside subqueries, and must be placed at end of UNION clauses."))
}

// parseInto parses an INTO clause, if one is next.
func (c *cursor) parseInto() {
	switch {
	case !c.Accept("into"):
		return
	case c.IsAt("outfile", "dumpfile"):
		c.Fail(sqlerror.New(sqlerror.OptionPrevents, "The MySQL server is running with the --secure-file-priv option so it cannot execute this statement"))
	case c.query.Into != nil:
		c.Fail(sqlerror.New(sqlerror.MultipleIntoClauses, "Multiple INTO clauses in one query block."))
	case c.subqueryDepth > 0 || c.query.Writes:
		c.failMisplacedInto()
	}
	c.query.Into = parseList(c, c.parseTargetVariable)
}
