package parser

import (
	"strings"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/lexer"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// Literals are allocated in blocks, whose length doubles between these bounds.
const (
	minLiteralBlockLength = 2
	maxLiteralBlockLength = 256
)

// nullLiteral also stands for an omitted operand, and for the missing expression after an error.
var nullLiteral ast.Expression = &ast.Literal{}

var (
	numberKinds      = [...]ast.LiteralKind{lexer.Integer: ast.LiteralInteger, lexer.Decimal: ast.LiteralDecimal, lexer.Float: ast.LiteralFloat}
	temporalKeywords = map[string]ast.LiteralKind{"date": ast.LiteralDate, "time": ast.LiteralTime, "timestamp": ast.LiteralTimestamp}
	odbcKeywords     = map[string]ast.LiteralKind{"d": ast.LiteralDate, "t": ast.LiteralTime, "ts": ast.LiteralTimestamp}
)

func (c *cursor) newLiteral(kind ast.LiteralKind, first lexer.Token, value string) *ast.Literal {
	if len(c.literals) == cap(c.literals) {
		c.literals = make([]ast.Literal, 0, min(max(2*cap(c.literals), minLiteralBlockLength), maxLiteralBlockLength))
	}
	c.literals = append(c.literals, ast.Literal{Kind: kind, Offset: int32(first.Offset), Value: value})
	return &c.literals[len(c.literals)-1]
}

func newName(name string) *ast.Literal {
	return &ast.Literal{Kind: ast.LiteralName, Value: strings.ToLower(name)}
}

// acceptLiteral returns nil unless a literal is next.
func (c *cursor) acceptLiteral() ast.Expression {
	switch first := c.Token; first.Kind {
	case lexer.Integer, lexer.Decimal, lexer.Float:
		return c.newLiteral(numberKinds[first.Kind], first, c.Advance().Text)
	case lexer.String:
		return c.newLiteral(ast.LiteralString, first, c.parseAdjacentStrings())
	case lexer.Hex, lexer.Bits:
		return c.newLiteral(ast.LiteralBinary, first, c.ExpectBinary())
	case lexer.Word:
		return c.acceptKeywordLiteral()
	default:
		return nil
	}
}

func (c *cursor) acceptKeywordLiteral() ast.Expression {
	switch first := c.Token; {
	case c.Accept("null"):
		return c.newLiteral(ast.LiteralNull, first, "")
	case c.Accept("true"):
		return c.newLiteral(ast.LiteralBoolean, first, "1")
	case c.Accept("false"):
		return c.newLiteral(ast.LiteralBoolean, first, "0")
	case c.IsAt("date", "time", "timestamp") && c.Peek().Kind == lexer.String:
		return c.newLiteral(lexer.LookupToken(temporalKeywords, c.Advance()), first, c.ExpectKind(lexer.String))
	case first.Is("n") && strings.HasPrefix(c.text[first.EndOffset():], "'"):
		return c.parseIntroduced("utf8mb3")
	case first.Text[0] == '_':
		return c.parseIntroduced(strings.ToLower(first.Text[1:]))
	}
	return nil
}

// parseIntroduced parses an introducer and its literal. It returns nil if characterSet is not the name of one.
func (c *cursor) parseIntroduced(characterSet string) ast.Expression {
	collation, isSupported := catalog.LookupExpressionCollation(c.addCollationMark(characterSet, c.Token))
	if !isSupported && !catalog.IsKnownCollation(characterSet+"_bin") {
		return nil
	}
	literal := c.newLiteral(ast.LiteralString, c.Advance(), c.parseBytes())
	if literal.Collation = collation; !isSupported {
		return &ast.Unsupported{Feature: "the introducer _" + characterSet}
	}
	return literal
}

// parseBytes returns the content of a string, hexadecimal or bit literal.
func (c *cursor) parseBytes() string {
	if c.Token.Kind == lexer.String {
		return c.parseAdjacentStrings()
	}
	return c.ExpectBinary()
}

func (c *cursor) parseAdjacentStrings() string {
	first := c.Advance().Unquote(c.mode.Mode)
	if c.Token.Kind != lexer.String {
		return first
	}
	var joined strings.Builder
	for joined.WriteString(first); c.Token.Kind == lexer.String; {
		joined.WriteString(c.Advance().Unquote(c.mode.Mode))
	}
	return joined.String()
}

func (c *cursor) parseStringLiteral() *ast.Literal {
	first := c.Token
	return c.newLiteral(ast.LiteralString, first, c.ExpectKind(lexer.String))
}

func (c *cursor) parseIntegerLiteral() ast.Expression {
	first := c.Token
	return c.newLiteral(ast.LiteralInteger, first, c.ExpectKind(lexer.Integer))
}

func (c *cursor) parseNegativeNumber(sign lexer.Token) ast.Expression {
	text := c.text[sign.Offset:c.Token.EndOffset()]
	if !c.isAdjacent() {
		text = "-" + c.Token.Text
	}
	return c.newLiteral(numberKinds[c.Advance().Kind], sign, text)
}

// parseODBCEscape parses the rest of {keyword expression}.
func (c *cursor) parseODBCEscape() ast.Expression {
	kind, isTemporal := odbcKeywords[c.parseLowercaseIdentifier()]
	value := c.parseExpression()
	c.Expect("}")
	if literal, isLiteral := value.(*ast.Literal); isLiteral && isTemporal && literal.Kind == ast.LiteralString && isValidTemporal(literal.Value, kind) {
		literal.Kind = kind
	}
	return value
}

func isValidTemporal(text string, kind ast.LiteralKind) bool {
	context := sqlvalue.Context{Settings: sqlvalue.Settings{TimeZone: time.UTC}}
	source := sqlvalue.Value{Type: sqlvalue.NewString(catalog.CollationDefault, sqlvalue.CoercibilityLiteral, len(text)), Datum: text}
	parsed, isValid := context.ParseTemporal(source, kind == ast.LiteralTime, sqlvalue.DateRules{})
	return isValid && parsed.HasDate == (kind != ast.LiteralTime) && parsed.HasTime == (kind != ast.LiteralDate)
}
