package syntax

import (
	"strings"

	"github.com/transload/transload/internal/sqlerror"
)

func (c *cursor) parseSet() Command {
	if c.token.Is("transaction") || c.token.Kind == TokenWord && c.peek().Is("transaction") {
		return c.parseSetTransaction()
	}
	if c.isAtAny("role", "password", "resource") && !c.peek().Is("=") || c.token.Is("default") {
		c.fail(sqlerror.NewUnsupported("SET %s", strings.ToUpper(c.token.Text)))
	}
	set := &Set{}
	// A scope keyword also applies to the following assignments that have none.
	scope := ScopeBare
	for hasElement := true; hasElement; hasElement = c.accept(",") {
		switch {
		case c.token.Is("names") && !c.peek().Is("="):
			c.advance()
			set.addWords(c.parseIdentifierOrString(), "character_set_client", "character_set_results", "character_set_connection")
			if c.accept("collate") {
				set.addWords(c.parseIdentifierOrString(), "collation_connection")
			}
		case c.accept("character", "set"), c.accept("char", "set"), c.accept("charset"):
			set.addWords(c.parseIdentifierOrString(), "character_set_client", "character_set_results")
			set.addWords("DEFAULT", "collation_connection")
		default:
			scope = c.parseScopeKeyword(scope)
			set.Assignments = append(set.Assignments, c.parseAssignment(scope))
		}
	}
	return set
}

func (s *Set) addWords(word string, names ...string) {
	for _, name := range names {
		s.Assignments = append(s.Assignments, Assignment{Variable: Variable{Scope: ScopeSession, Name: name}, Word: word})
	}
}

// parseScopeKeyword consumes a scope keyword, if any. Global settings are always persistent, so PERSIST is GLOBAL.
func (c *cursor) parseScopeKeyword(fallback Scope) Scope {
	if c.token.Kind != TokenWord || c.peek().Is("=") {
		return fallback
	}
	switch {
	case c.accept("global"), c.accept("persist"):
		return ScopeGlobal
	case c.accept("session"), c.accept("local"):
		return ScopeSession
	case c.token.Is("persist_only"):
		c.fail(sqlerror.NewUnsupported("SET PERSIST_ONLY"))
	}
	return fallback
}

// parseSetTransaction expands SET TRANSACTION. As in MySQL, ScopeUnspecified affects only the next transaction.
func (c *cursor) parseSetTransaction() Command {
	scope := c.parseScopeKeyword(ScopeUnspecified)
	c.expect("transaction")
	return &Set{Assignments: parseList(c, func() Assignment {
		readOnly := Variable{Scope: scope, Name: "transaction_read_only"}
		switch {
		case c.accept("read", "only"):
			return Assignment{Variable: readOnly, Word: "ON"}
		case c.accept("read", "write"):
			return Assignment{Variable: readOnly, Word: "OFF"}
		}
		c.expect("isolation", "level")
		for _, level := range []string{"REPEATABLE-READ", "READ-COMMITTED", "READ-UNCOMMITTED", "SERIALIZABLE"} {
			if c.accept(strings.Split(level, "-")...) {
				return Assignment{Variable: Variable{Scope: scope, Name: "transaction_isolation"}, Word: level}
			}
		}
		c.failSyntax()
		return Assignment{}
	})}
}

func (c *cursor) parseAssignment(scope Scope) Assignment {
	assignment := Assignment{Variable: c.parseVariable(scope)}
	c.accept(":")
	c.expect("=")
	first := c.token
	text := c.skipUntil(",")
	if first == c.previous && (first.Kind == TokenWord || first.Kind == TokenQuotedIdentifier) {
		// A reserved word, such as ON, is not an expression.
		attempt := *c
		if assignment.Word = unquote(first); first.Is("default") || attempt.parseExpressionText(text) == nil {
			return assignment
		}
	}
	assignment.Value = c.parseExpressionText(text)
	return assignment
}

func (c *cursor) parseVariable(scope Scope) Variable {
	if c.accept("@", "@") {
		scope = ScopeUnspecified
		if c.peek().Is(".") {
			if scope = c.parseScopeKeyword(scope); scope != ScopeUnspecified {
				c.expect(".")
			}
		}
	} else if c.accept("@") {
		name := c.parseIdentifierOrString()
		for c.accept(".") {
			name += "." + c.parseIdentifierOrString()
		}
		return Variable{Scope: ScopeUser, Name: strings.ToLower(name)}
	}
	name := c.parseName()
	return Variable{Scope: scope, Qualifier: strings.ToLower(name.Database), Name: strings.ToLower(name.Name)}
}
