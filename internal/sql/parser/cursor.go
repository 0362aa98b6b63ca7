// Package parser turns SQL text into syntax trees by recursive descent. Of a schema change it finds the end, and parses the
// expressions and the stored program; package ddl parses the rest.
package parser

import (
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/lexer"
)

// Mode holds the settings that affect parsing.
type Mode struct {
	lexer.Mode
	PipesAsConcat, HighNotPrecedence bool
	// RejectsSpacedCalls requires that no space follows one of lexer.CallOnlyNames in a call. ParseMode leaves it false.
	RejectsSpacedCalls bool
	// RejectsSupplementaryAliases requires that a string that is an alias fits utf8mb3. ParseMode leaves it false.
	RejectsSupplementaryAliases bool
	// NameCase folds the names of databases, tables and table aliases in the tree.
	NameCase catalog.NameCase
}

// ParseMode extracts the Mode from an uppercase, expanded value of sql_mode.
func ParseMode(sqlMode string, nameCase catalog.NameCase) Mode {
	return Mode{Mode: lexer.ParseMode(sqlMode), PipesAsConcat: strings.Contains(sqlMode, "PIPES_AS_CONCAT"),
		HighNotPrecedence: strings.Contains(sqlMode, "HIGH_NOT_PRECEDENCE"), NameCase: nameCase}
}

// cursor is the position of this package's recursive-descent parser.
type cursor struct {
	lexer.Cursor
	text           string
	mode           Mode
	parameterCount int
	blockDepth     int
	// reservedNameError is for ast.Program.ReservedNameError.
	reservedNameError error
	// reserveTokens, if not nil, reserves the memory for the tree of tokenCount further tokens. reservedCount is their sum.
	reserveTokens func(tokenCount int) error
	reservedCount int
	// depth counts the levels of the tree above the current subtree, and height those that the subtree has so far.
	depth, height int

	// definition is nil unless the text is a schema change.
	definition *Definition
	// rewriter is nil unless the text of a stored query is being rewritten.
	rewriter *rewriter
	// query collects the properties of the query that is being parsed.
	query         *ast.Query
	subqueryDepth int
	// isAfterSetOperator is true after the first UNION, INTERSECT or EXCEPT of the outermost query.
	isAfterSetOperator bool
	// mayDeferRows is true if the query may become a bulk insert.
	mayDeferRows bool
	// spans lists the parts of the remaining text that stand for parameters.
	spans []ParameterSpan
	// literals is the block from which newLiteral allocates.
	literals []ast.Literal
}

func newCursor(text string, mode Mode) cursor {
	return cursor{Cursor: lexer.NewCursor(text, mode.Mode), text: text, mode: mode}
}

// isAtIdentifier reports whether the next token is a name. A reserved word is one only as the qualifier of a name.
func (c *cursor) isAtIdentifier() bool {
	if !c.Token.IsReserved() {
		return c.Token.Kind == lexer.Word || c.Token.Kind == lexer.QuotedIdentifier
	}
	rest := c.text[c.Token.EndOffset():]
	// Stored definitions may have a unit such as year_month as a name.
	return len(rest) > 1 && rest[0] == '.' && lexer.IsWordByte(rest[1]) || strings.Contains(c.Token.Text, "_") && c.IsAt(compoundUnits...)
}

// isAdjacent reports whether nothing separates the next token from the last one consumed.
func (c *cursor) isAdjacent() bool { return c.Token.Offset == c.Previous.EndOffset() }

// getSourceSince returns the text from offset to the end of the last token consumed.
func (c *cursor) getSourceSince(offset int) string {
	return c.text[offset:max(c.Previous.EndOffset(), offset)]
}

func (c *cursor) parseUnreservedIdentifier() string {
	if !c.isAtIdentifier() {
		c.FailSyntax()
	}
	return c.parseIdentifier()
}

// parseIdentifiers parses a list of names in parentheses.
func (c *cursor) parseIdentifiers() []string {
	return parseListInParentheses(c, c.parseUnreservedIdentifier)
}

func (c *cursor) parseOptionalIdentifiers() []string {
	if !c.Token.Is("(") {
		return nil
	}
	return c.parseIdentifiers()
}

// parseIdentifier also accepts a reserved word.
func (c *cursor) parseIdentifier() string {
	c.checkLimits()
	if c.Token.Kind != lexer.Word && c.Token.Kind != lexer.QuotedIdentifier {
		c.FailSyntax()
	}
	return c.decodeIdentifier(c.Advance())
}

func (c *cursor) decodeIdentifier(token lexer.Token) string {
	return ReplaceSupplementaryCharacters(token.Unquote(c.mode.Mode))
}

func (c *cursor) parseIdentifierOrString() string {
	if c.Token.Kind == lexer.String || c.Token.Kind == lexer.Integer {
		return c.Advance().Unquote(c.mode.Mode)
	}
	return c.parseIdentifier()
}

func (c *cursor) parseName() ast.Name {
	first := c.parseIdentifier()
	if c.Accept(".") {
		return ast.Name{Database: first, Name: c.parseIdentifier()}
	}
	return ast.Name{Name: first}
}

func (c *cursor) foldName(name string) string { return c.mode.NameCase.FoldName(name) }

func (c *cursor) foldTableName(name ast.Name) ast.Name {
	return ast.Name{Database: c.foldName(name.Database), Name: c.foldName(name.Name)}
}

func (c *cursor) parseDatabaseName() string { return c.foldName(c.parseIdentifier()) }

func (c *cursor) parseFoldedName() ast.Name { return c.foldTableName(c.parseName()) }

// parseProgramName folds only the database, because errors show the name of a stored program as it is written.
func (c *cursor) parseProgramName() ast.Name {
	name := c.parseName()
	name.Database = c.foldName(name.Database)
	return name
}

func parseList[T any](c *cursor, parseElement func() T) []T {
	return lexer.ParseList(&c.Cursor, parseElement)
}

func parseInParentheses[T any](c *cursor, parseContent func() T) T {
	c.Expect("(")
	c.checkLimits()
	defer c.Expect(")")
	return parseContent()
}

func parseListInParentheses[T any](c *cursor, parseElement func() T) []T {
	return parseInParentheses(c, func() []T { return parseList(c, parseElement) })
}

// skipWithParameters is skipUntil the end of the statement, and counts the placeholders.
func (c *cursor) skipWithParameters() string {
	for ahead := *c; !ahead.IsAtEnd(); {
		if ahead.Advance().Is("?") {
			c.parameterCount++
		}
	}
	return c.skipUntil()
}

// skipUntil consumes tokens up to the end of the statement or the first of words outside parentheses and CASE expressions.
// It returns their text.
func (c *cursor) skipUntil(words ...string) string {
	start, depth := c.Cursor, 0
	for ; !c.IsAtEnd(); c.Advance() {
		isQualified := c.Previous.Is(".") || c.Previous.Is("@")
		switch {
		case depth == 0 && c.IsAt(words...) && (!isQualified || c.Token.Kind == lexer.Symbol):
			return c.GetTextSince(start)
		case c.Token.Is("("), c.Token.Is("case") && !isQualified:
			depth++
		case c.Token.Is(")"), c.Token.Is("end") && !isQualified:
			depth = max(depth-1, 0)
		}
	}
	return c.GetTextSince(start)
}
