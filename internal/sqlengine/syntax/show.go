package syntax

import (
	"strings"

	"github.com/transload/transload/internal/sqlerror"
)

// Show is a SHOW statement that lists rows.
type Show struct {
	command
	// Kind is the lowercase name of the list, such as "columns" or "table status".
	Kind string
	// Object is the database, and the table if the list is about one.
	Object       Name
	Full, Global bool
	// Like is the text of the pattern literal. Clauses is the text of a WHERE or LIMIT clause.
	Like, Clauses string
	Mode          Mode
}

// showKinds maps each spelling to its Kind.
var showKinds = map[string]string{
	"databases": "databases", "schemas": "databases", "tables": "tables", "table status": "table status",
	"columns": "columns", "fields": "columns", "index": "index", "indexes": "index", "keys": "index",
	"triggers": "triggers", "events": "events", "procedure status": "procedure status", "function status": "function status",
	"variables": "variables", "status": "status", "warnings": "warnings", "errors": "errors",
	"collation": "collation", "character set": "character set", "charset": "character set", "char set": "character set",
	"engines": "engines", "storage engines": "engines", "plugins": "plugins",
}

func (c *cursor) parseShow() Command {
	if !c.token.Is("show") {
		return c.parseDescribe()
	}
	c.advance()
	if c.accept("create") {
		return c.parseShowCreate()
	}
	if c.accept("count", "(", "*", ")") {
		return c.parseExpressionText("@@session." + strings.TrimSuffix(c.parseLowercaseIdentifier(), "s") + "_count")
	}
	show := &Show{Full: c.accept("full"), Global: c.accept("global"), Mode: c.lexer.mode}
	_ = c.accept("session") || c.accept("local")
	words := strings.ToLower(c.advance().Text)
	if show.Kind = showKinds[words]; show.Kind == "" {
		words += " " + strings.ToLower(c.advance().Text)
		if show.Kind = showKinds[words]; show.Kind == "" {
			c.fail(sqlerror.NewUnsupported("SHOW %s", strings.ToUpper(strings.TrimSpace(words))))
		}
	}
	if show.Kind == "columns" || show.Kind == "index" {
		if !c.accept("in") {
			c.expect("from")
		}
		show.Object = c.parseName()
	}
	if c.accept("from") || c.accept("in") {
		show.Object.Database = c.parseIdentifier()
	}
	if c.accept("like") {
		if c.token.Kind != TokenString {
			c.failSyntax()
		}
		show.Like = c.advance().Text
	} else if c.isAtAny("where", "limit") {
		show.Clauses = c.skipUntil()
	}
	return show
}

func (c *cursor) parseShowCreate() Command {
	if c.accept("database") || c.accept("schema") {
		return &ShowCreate{Kind: "DATABASE", IfNotExists: c.accept("if", "not", "exists"), Object: Name{Database: c.parseIdentifier()}}
	}
	if !c.isAtAny("table", "view", "trigger", "procedure", "function", "event") {
		c.failSyntax()
	}
	return &ShowCreate{Kind: strings.ToUpper(c.advance().Text), Object: c.parseName()}
}

// parseDescribe parses DESCRIBE table, or the EXPLAIN of a query.
func (c *cursor) parseDescribe() Command {
	c.advance()
	if c.token.Is("analyze") {
		c.fail(sqlerror.NewUnsupported("EXPLAIN ANALYZE"))
	}
	if c.accept("format", "=") && c.parseLowercaseIdentifier() != "tree" {
		c.fail(sqlerror.NewUnsupported("EXPLAIN FORMAT other than TREE"))
	}
	if c.isAtAny("select", "with", "(", "table", "insert", "replace", "update", "delete") {
		return &Explain{Query: c.parseQuery()}
	}
	show := &Show{Kind: "columns", Object: c.parseName(), Mode: c.lexer.mode}
	if !c.isAtStatementEnd() {
		show.Like = "'" + strings.ReplaceAll(c.parseIdentifierOrString(), "'", "''") + "'"
	}
	return show
}

// Explain shows the plan of a query.
type Explain struct {
	command
	Query *Query
}
