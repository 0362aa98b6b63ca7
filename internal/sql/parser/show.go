package parser

import (
	"strings"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/lexer"
)

// showKinds maps each spelling to its Kind.
var showKinds = map[string]string{
	"databases": "databases", "schemas": "databases", "tables": "tables", "table status": "table status",
	"columns": "columns", "fields": "columns", "index": "index", "indexes": "index", "keys": "index",
	"triggers": "triggers", "events": "events", "procedure status": "procedure status", "function status": "function status",
	"variables": "variables", "status": "status", "warnings": "warnings", "errors": "errors",
	"collation": "collation", "character set": "character set", "charset": "character set", "char set": "character set",
	"engines": "engines", "storage engines": "engines", "plugins": "plugins",
}

func (c *cursor) parseShow() ast.Command {
	if !c.Token.Is("show") {
		return c.parseDescribe()
	}
	c.Advance()
	if c.Accept("create") {
		return c.parseShowCreate()
	}
	if c.Accept("count", "(", "*", ")") {
		return c.parseShowCount()
	}
	show := &ast.Show{Full: c.Accept("full"), Global: c.Accept("global")}
	_ = c.Accept("session") || c.Accept("local")
	words := strings.ToLower(c.Advance().Text)
	if show.Kind = showKinds[words]; show.Kind == "" {
		words += " " + strings.ToLower(c.Advance().Text)
		if show.Kind = showKinds[words]; show.Kind == "" {
			c.Fail(sqlerror.NewUnsupported("SHOW %s", strings.ToUpper(strings.TrimSpace(words))))
		}
	}
	if show.Kind == "columns" || show.Kind == "index" {
		if !c.Accept("in") {
			c.Expect("from")
		}
		show.Object = c.parseFoldedName()
	}
	if c.Accept("from") || c.Accept("in") {
		show.Object.Database = c.parseDatabaseName()
	}
	if c.Accept("like") {
		show.Like = c.parseStringLiteral()
	}
	show.Filter = c.parseShowFilter()
	return show
}

func (c *cursor) parseShowFilter() *ast.Query {
	return c.buildQuery(func() ast.Statement {
		if c.Previous.Kind == lexer.String { // No clause follows a pattern.
			return &ast.Select{}
		}
		return &ast.Select{Where: c.parseOptionalCondition("where"), Clauses: ast.Clauses{OrderBy: c.parseOrderBy(), Limit: c.parseLimit()}}
	})
}

// parseShowCount returns the query that SHOW COUNT(*) WARNINGS or ERRORS stands for.
func (c *cursor) parseShowCount() ast.Command {
	name := strings.TrimSuffix(c.ExpectAny("warnings", "errors"), "s") + "_count"
	item := ast.SelectItem{Value: &ast.Variable{Scope: ast.ScopeSession, Name: name}, Name: "@@session." + name}
	return &ast.Query{Tree: &ast.Select{Items: []ast.SelectItem{item}}, ReadsDiagnostics: true}
}

func (c *cursor) parseShowCreate() ast.Command {
	if c.Accept("database") || c.Accept("schema") {
		return &ast.ShowCreate{Kind: "DATABASE", IfNotExists: c.Accept("if", "not", "exists"), Object: ast.Name{Database: c.parseDatabaseName()}}
	}
	if kind := c.AcceptAny("TABLE", "VIEW"); kind != "" {
		return &ast.ShowCreate{Kind: kind, Object: c.parseFoldedName()}
	}
	if !c.IsAt("trigger", "procedure", "function", "event") {
		c.FailSyntax()
	}
	return &ast.ShowCreate{Kind: strings.ToUpper(c.Advance().Text), Object: c.parseProgramName()}
}

// parseDescribe parses DESCRIBE table, or the EXPLAIN of a query.
func (c *cursor) parseDescribe() ast.Command {
	c.Advance()
	analyzes := c.Accept("analyze")
	isTree := analyzes
	if c.Accept("format", "=") {
		format := c.parseLowercaseIdentifier()
		if isTree = format == "tree"; !isTree && (analyzes || format != "traditional") {
			c.Fail(sqlerror.NewUnsupported("EXPLAIN FORMAT other than TREE and, without ANALYZE, TRADITIONAL"))
		}
	}
	if c.IsAt("select", "with", "(", "table", "insert", "replace", "update", "delete") {
		return &ast.Explain{Query: c.parseQuery(), Analyzes: analyzes, IsTree: isTree}
	}
	if analyzes {
		c.FailSyntax()
	}
	show := &ast.Show{Kind: "columns", Object: c.parseFoldedName()}
	if !c.IsAtEnd() {
		show.Like = &ast.Literal{Kind: ast.LiteralString, Value: c.parseIdentifierOrString()}
	}
	show.Filter = &ast.Query{Tree: &ast.Select{}}
	return show
}
