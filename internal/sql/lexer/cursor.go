package lexer

import (
	"cmp"
	"slices"
	"strings"

	"github.com/transload/transload/internal/mysql/sqlerror"
)

// ErrorContextLength is the number of characters of a statement that an error quotes.
const ErrorContextLength = 80

// NewSyntaxError returns error 1064 for a statement that is invalid from the text near on.
func NewSyntaxError(near string, line int) error {
	return sqlerror.New(sqlerror.ParseError, "You have an error in your SQL syntax; check the manual that corresponds to your "+
		"MySQL server version for the right syntax to use near '%.*s' at line %d", ErrorContextLength, near, line)
}

// Cursor is the position of a recursive-descent parser. The first error moves it to the end of the
// text, so a parser checks Err once, and every loop that needs a token terminates. A copy of a
// Cursor continues independently.
type Cursor struct {
	// Token is the next token, and Previous is the last one consumed.
	Token, Previous Token
	// TokenCount counts the consumed tokens other than commas and parentheses, and ParenthesisDepth the parentheses that are open.
	TokenCount, ParenthesisDepth int
	lexer                        Lexer
	err                          error
}

// NewCursor returns a cursor at the first token of text.
func NewCursor(text string, mode Mode) Cursor {
	c := Cursor{lexer: NewLexer(text, mode)}
	c.Advance()
	return c
}

// Err returns the first error.
func (c *Cursor) Err() error { return c.err }

// Advance consumes and returns Token.
func (c *Cursor) Advance() Token {
	switch c.Token.Text {
	case "(":
		c.ParenthesisDepth++
	case ")":
		c.ParenthesisDepth--
	case ",", "":
	default:
		c.TokenCount++
	}
	c.Previous, c.Token = c.Token, c.lexer.Next()
	if c.Token.Kind == Unterminated {
		c.FailSyntax()
	}
	return c.Previous
}

// Peek returns the token after Token.
func (c *Cursor) Peek() Token {
	lexer := c.lexer
	return lexer.Next()
}

// Fail records err unless there is an earlier error.
func (c *Cursor) Fail(err error) {
	if c.err == nil {
		c.err = err
	}
	c.lexer.offset, c.lexer.inVersionComment = len(c.lexer.text), false
	c.Token = Token{Offset: c.lexer.offset}
}

// FailSyntax fails with error 1064 at Token.
func (c *Cursor) FailSyntax() {
	if c.err == nil {
		text, offset := c.lexer.text, c.Token.Offset
		c.Fail(NewSyntaxError(text[offset:], 1+strings.Count(text[:offset], "\n")))
	}
}

// IsAtEnd reports whether the statement has no more tokens.
func (c *Cursor) IsAtEnd() bool { return c.Token.Kind == End || c.Token.Is(";") }

// IsAt reports whether Token is one of words.
func (c *Cursor) IsAt(words ...string) bool { return slices.ContainsFunc(words, c.Token.Is) }

// Accept consumes the sequence of words if all of it is next.
func (c *Cursor) Accept(words ...string) bool {
	if !c.Token.Is(words[0]) {
		return false
	}
	lexer := c.lexer
	for _, word := range words[1:] {
		if !lexer.Next().Is(word) {
			return false
		}
	}
	for range words {
		c.Advance()
	}
	return true
}

// AcceptAny consumes and returns the one of words that is next, or returns "".
func (c *Cursor) AcceptAny(words ...string) string {
	index := slices.IndexFunc(words, c.Token.Is)
	if index < 0 {
		return ""
	}
	c.Advance()
	return words[index]
}

// Expect is Accept that fails if the words are not next.
func (c *Cursor) Expect(words ...string) {
	if !c.Accept(words...) {
		c.FailSyntax()
	}
}

// ExpectAny is AcceptAny that fails if none of words is next.
func (c *Cursor) ExpectAny(words ...string) string {
	word := c.AcceptAny(words...)
	if word == "" {
		c.FailSyntax()
	}
	return word
}

// ExpectKind consumes a token of one of kinds and returns it unquoted.
func (c *Cursor) ExpectKind(kinds ...Kind) string {
	if !slices.Contains(kinds, c.Token.Kind) {
		c.FailSyntax()
	}
	return c.Advance().Unquote(c.lexer.mode)
}

// ExpectLength consumes the length of a type and returns its digits. As in MySQL, a fraction is ignored.
func (c *Cursor) ExpectLength() string {
	digits, _, _ := strings.Cut(c.ExpectKind(Integer, Decimal), ".")
	return cmp.Or(digits, "0")
}

// ExpectBinary consumes a hexadecimal or bit literal and returns its bytes.
func (c *Cursor) ExpectBinary() string {
	content, isValid := c.Token.decodeBinary()
	if !isValid {
		c.FailSyntax()
	}
	c.Advance()
	return string(content)
}

// HasVersionComment reports whether text may have a comment that a parser executes. That includes
// MariaDB's form, which MySQL ignores.
func HasVersionComment(text string) bool {
	return strings.Contains(text, "/*!") || strings.Contains(text, "/*M!")
}

// GetTextSince returns the text from the position of start, an earlier copy of c, to the end of
// Previous, without the delimiters of version comments.
func (c *Cursor) GetTextSince(start Cursor) string {
	if c.err != nil || start.Token.Offset >= c.Previous.EndOffset() {
		return ""
	}
	if source := c.lexer.text[start.Token.Offset:c.Previous.EndOffset()]; !start.lexer.inVersionComment && !HasVersionComment(source) {
		return source
	}
	var text strings.Builder
	for {
		wasInVersionComment := start.lexer.inVersionComment
		token := start.Advance()
		text.WriteString(token.Text)
		if token.Offset >= c.Previous.Offset {
			return text.String()
		}
		gap := c.lexer.text[token.EndOffset():start.Token.Offset]
		if wasInVersionComment != start.lexer.inVersionComment || HasVersionComment(gap) {
			gapLexer := Lexer{text: gap, mode: c.lexer.mode}
			if gap = gapLexer.removeVersionComments(); gap == "" && NewCursor(token.Text+start.Token.Text, c.lexer.mode).Token.Text != token.Text {
				gap = " " // The two tokens would become one.
			}
		}
		text.WriteString(gap)
	}
}

// ParseList parses one or more comma-separated elements.
func ParseList[T any](c *Cursor, parseElement func() T) []T {
	elements := []T{parseElement()}
	for c.Accept(",") {
		elements = append(elements, parseElement())
	}
	return elements
}
