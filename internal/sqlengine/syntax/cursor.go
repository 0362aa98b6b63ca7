package syntax

import (
	"slices"
	"strings"

	"github.com/transload/transload/internal/sqlerror"
)

const errorContextLength = 80

// cursor is a recursive-descent parser's position. The first error is kept in err and moves the cursor to the end of the
// text, so callers check for an error once, and every loop terminates.
type cursor struct {
	lexer Lexer
	token Token
	// previous is the last token consumed.
	previous       Token
	err            error
	parameterCount int
	blockDepth     int
}

func newCursor(text string, mode Mode) cursor {
	c := cursor{lexer: NewLexer(text, mode)}
	c.advance()
	return c
}

func (c *cursor) advance() Token {
	c.previous, c.token = c.token, c.lexer.Next()
	if c.token.Kind == TokenUnterminated {
		c.failSyntax()
	}
	return c.previous
}

func (c *cursor) peek() Token {
	lexer := c.lexer
	return lexer.Next()
}

func (c *cursor) fail(err error) {
	if c.err == nil {
		c.err = err
	}
	c.lexer.offset = len(c.lexer.text)
	c.token = Token{Offset: c.lexer.offset}
}

func (c *cursor) failSyntax() {
	line := 1 + strings.Count(c.lexer.text[:c.token.Offset], "\n")
	c.fail(newSyntaxError(c.lexer.text[c.token.Offset:], line))
}

func newSyntaxError(near string, line int) error {
	return sqlerror.New(sqlerror.ParseError, "You have an error in your SQL syntax; check the manual that corresponds to your "+
		"MySQL server version for the right syntax to use near '%.*s' at line %d", errorContextLength, near, line)
}

func (c *cursor) isAtStatementEnd() bool { return c.token.Kind == TokenEnd || c.token.Is(";") }

func (c *cursor) isAtAny(words ...string) bool { return slices.ContainsFunc(words, c.token.Is) }

// accept consumes the given sequence of tokens if all of it is next.
func (c *cursor) accept(words ...string) bool {
	if !c.token.Is(words[0]) {
		return false
	}
	lexer := c.lexer
	for _, word := range words[1:] {
		if !lexer.Next().Is(word) {
			return false
		}
	}
	for range words {
		c.advance()
	}
	return true
}

func (c *cursor) expect(words ...string) {
	if !c.accept(words...) {
		c.failSyntax()
	}
}

func (c *cursor) parseIdentifier() string {
	if c.token.Kind != TokenWord && c.token.Kind != TokenQuotedIdentifier {
		c.failSyntax()
	}
	return unquote(c.advance())
}

func (c *cursor) parseIdentifierOrString() string {
	if c.token.Kind == TokenString || c.token.Kind == TokenNumber {
		return unquote(c.advance())
	}
	return c.parseIdentifier()
}

func (c *cursor) parseName() Name {
	first := c.parseIdentifier()
	if c.accept(".") {
		return Name{Database: first, Name: c.parseIdentifier()}
	}
	return Name{Name: first}
}

// parseList parses one or more comma-separated elements.
func parseList[T any](c *cursor, parseElement func() T) []T {
	elements := []T{parseElement()}
	for c.accept(",") {
		elements = append(elements, parseElement())
	}
	return elements
}

// skipUntil consumes tokens up to the end of the statement or the first of words outside parentheses and CASE expressions.
// It returns their text.
func (c *cursor) skipUntil(words ...string) string {
	first, depth := c.token, 0
	for !c.isAtStatementEnd() {
		isQualified := c.previous.Is(".") || c.previous.Is("@")
		switch {
		case depth == 0 && c.isAtAny(words...) && (!isQualified || c.token.Kind == TokenSymbol):
			return c.getTextSince(first)
		case c.token.Is("("), c.token.Is("case") && !isQualified:
			depth++
		case c.token.Is(")"), c.token.Is("end") && !isQualified:
			depth = max(depth-1, 0)
		}
		c.advance()
	}
	return c.getTextSince(first)
}

// getTextSince returns the text from first to the last token consumed, with its version comments balanced.
func (c *cursor) getTextSince(first Token) string {
	if c.err != nil || c.previous.End() <= first.Offset {
		return ""
	}
	text := c.lexer.text[first.Offset:c.previous.End()]
	if first.InVersionComment {
		text = "/*! " + text
	}
	if c.previous.InVersionComment {
		text += " */"
	}
	return text
}
