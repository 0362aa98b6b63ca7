package parser

import (
	"strings"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/lexer"
)

func (c *cursor) parseSet() ast.Command {
	if c.Token.Is("transaction") || c.Token.Kind == lexer.Word && c.Peek().Is("transaction") {
		return c.parseSetTransaction()
	}
	if c.IsAt("role", "password", "resource") && !c.Peek().Is("=") || c.Token.Is("default") {
		c.Fail(sqlerror.NewUnsupported("SET %s", strings.ToUpper(c.Token.Text)))
	}
	set := &ast.Set{}
	// A scope keyword also applies to the following assignments that have none.
	scope := ast.ScopeBare
	for hasElement := true; hasElement; hasElement = c.Accept(",") {
		switch {
		case c.Token.Is("names") && !c.Peek().Is("="):
			c.Advance()
			addWords(set, c.parseIdentifierOrString(), "character_set_client", "character_set_results", "character_set_connection")
			if c.Accept("collate") {
				addWords(set, c.parseIdentifierOrString(), "collation_connection")
			}
		case c.acceptCharacterSetKeyword():
			addWords(set, c.parseIdentifierOrString(), "character_set_client", "character_set_results")
			addWords(set, "DEFAULT", "collation_connection")
		default:
			scope = c.parseScopeKeyword(scope)
			set.Assignments = append(set.Assignments, c.parseAssignment(scope))
		}
	}
	return set
}

func addWords(s *ast.Set, word string, names ...string) {
	for _, name := range names {
		s.Assignments = append(s.Assignments, ast.Assignment{Variable: ast.Variable{Scope: ast.ScopeSession, Name: name}, Word: word})
	}
}

// parseScopeKeyword consumes a scope keyword, if any. Global settings are always persistent, so PERSIST is GLOBAL.
func (c *cursor) parseScopeKeyword(fallback ast.Scope) ast.Scope {
	if c.Token.Kind != lexer.Word || c.Peek().Is("=") {
		return fallback
	}
	switch {
	case c.Accept("global"), c.Accept("persist"):
		return ast.ScopeGlobal
	case c.Accept("session"), c.Accept("local"):
		return ast.ScopeSession
	case c.Token.Is("persist_only"):
		c.Fail(sqlerror.NewUnsupported("SET PERSIST_ONLY"))
	}
	return fallback
}

// parseSetTransaction expands SET TRANSACTION. As in MySQL, ScopeUnspecified affects only the next transaction.
func (c *cursor) parseSetTransaction() ast.Command {
	scope := c.parseScopeKeyword(ast.ScopeUnspecified)
	c.Expect("transaction")
	return &ast.Set{Assignments: parseList(c, func() ast.Assignment {
		readOnly := ast.Variable{Scope: scope, Name: "transaction_read_only"}
		switch {
		case c.Accept("read", "only"):
			return ast.Assignment{Variable: readOnly, Word: "ON"}
		case c.Accept("read", "write"):
			return ast.Assignment{Variable: readOnly, Word: "OFF"}
		}
		c.Expect("isolation", "level")
		for _, level := range []string{"REPEATABLE-READ", "READ-COMMITTED", "READ-UNCOMMITTED", "SERIALIZABLE"} {
			if c.Accept(strings.Split(level, "-")...) {
				return ast.Assignment{Variable: ast.Variable{Scope: scope, Name: "transaction_isolation"}, Word: level}
			}
		}
		c.FailSyntax()
		return ast.Assignment{}
	})}
}

func (c *cursor) parseAssignment(scope ast.Scope) ast.Assignment {
	assignment := ast.Assignment{Variable: c.parseVariable(scope)}
	c.ExpectAny("=", ":=")
	next := c.Peek()
	if (c.Token.Kind == lexer.Word || c.Token.Kind == lexer.QuotedIdentifier) && (next.Kind == lexer.End || next.Is(";") || next.Is(",")) {
		// These reserved words are not expressions, and neither is an empty identifier.
		assignment.Word = c.Token.Unquote(c.mode.Mode)
		if assignment.Scope != ast.ScopeUser && (assignment.Word == "" || c.IsAt("default", "on", "all", "binary", "row", "system")) {
			c.Advance()
			return assignment
		}
	}
	assignment.Value = c.parseExpressionQuery()
	return assignment
}

// parseTargetVariable parses a user variable or that of a stored program.
func (c *cursor) parseTargetVariable() ast.Variable {
	if c.Token.Is("@") && c.Peek().Is("@") {
		c.FailSyntax()
	}
	return c.parseVariable(ast.ScopeBare)
}

// parseUserVariableName parses the name after @. Without quotes it may have dots and start with a digit, so it may be several tokens.
func (c *cursor) parseUserVariableName() string {
	if c.checkLimits(); c.Token.Kind == lexer.String || c.Token.Kind == lexer.QuotedIdentifier {
		return c.parseIdentifierOrString()
	}
	start := c.Previous.EndOffset()
	for c.Token.Kind != lexer.End && c.isAdjacent() && (lexer.IsWordByte(c.Token.Text[0]) || c.Token.Text[0] == '.') {
		c.Advance()
	}
	if c.Previous.EndOffset() == start {
		c.FailSyntax()
	}
	return c.getSourceSince(start)
}

func (c *cursor) parseVariable(scope ast.Scope) ast.Variable {
	if c.Accept("@", "@") {
		scope = ast.ScopeUnspecified
		if c.Peek().Is(".") {
			if scope = c.parseScopeKeyword(scope); scope != ast.ScopeUnspecified {
				c.Expect(".")
			}
		}
	} else if c.Accept("@") {
		name := c.parseUserVariableName()
		if lowercase := strings.ToLower(name); lowercase != name {
			return ast.Variable{Scope: ast.ScopeUser, Name: lowercase, OriginalName: name}
		}
		return ast.Variable{Scope: ast.ScopeUser, Name: name}
	}
	name := c.parseName()
	return ast.Variable{Scope: scope, Qualifier: strings.ToLower(name.Database), Name: strings.ToLower(name.Name)}
}
