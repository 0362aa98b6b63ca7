package parser

import (
	"strconv"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/lexer"
)

// parseConversion parses the arguments of CAST or CONVERT.
func (c *cursor) parseConversion(functionName string) ast.Expression {
	operand := c.parseExpression()
	switch {
	case functionName == "cast" && c.Accept("at", "time", "zone"):
		c.Accept("interval")
		operand = newOperation("at time zone", operand, c.parseStringLiteral())
		if c.Expect("as"); !c.Token.Is("datetime") {
			c.FailSyntax()
		}
	case functionName == "cast":
		c.Expect("as")
	case c.ExpectAny("using", ",") == "using":
		return newOperation("convert using", operand, c.parseCharacterSetName())
	}
	cast := c.parseCastType(operand)
	if c.definition != nil && c.Accept("array") {
		return newOperation("cast array", cast)
	}
	if c.Token.Is("array") {
		c.Fail(sqlerror.NewUnsupported("Use of CAST( .. AS .. ARRAY) outside of functional index"))
	}
	return cast
}

func (c *cursor) parseCastType(operand ast.Expression) ast.Expression {
	switch name := c.ExpectAny("signed", "unsigned", "char", "character", "nchar", "national", "binary", "decimal", "dec", "date", "datetime", "time",
		"json", "double", "float8", "real", "float", "float4", "year", "point", "linestring", "polygon", "multipoint", "multilinestring",
		"multipolygon", "geometrycollection", "geomcollection"); name {
	case "signed", "unsigned":
		c.AcceptAny("int", "integer", "int4")
		return newOperation("cast as "+name, operand)
	case "date", "year", "json", "real":
		return newOperation("cast as "+name, operand)
	case "double", "float8":
		c.Accept("precision")
		return newOperation("cast as double", operand)
	case "float", "float4":
		return newOperation("cast as "+c.parseFloatPrecision(), operand)
	case "datetime", "time":
		return newOperation("cast as "+name, operand, c.parseOptionalLength())
	case "decimal", "dec":
		precision, scale := nullLiteral, nullLiteral
		if c.Accept("(") {
			if precision = c.parseLength(); c.Accept(",") {
				scale = c.parseIntegerLiteral()
			}
			c.Expect(")")
		}
		return newOperation("cast as decimal", operand, precision, scale)
	case "binary":
		return newOperation("cast as char", operand, c.parseOptionalLength(), newName(name))
	case "nchar", "national":
		if name == "national" {
			c.ExpectAny("char", "character")
		}
		return newOperation("cast as char", operand, c.parseOptionalLength(), newName("utf8mb3"))
	case "char", "character":
		return c.parseCharacterCast(operand)
	default:
		if c.definition != nil {
			return newOperation("cast as "+name, operand)
		}
		return &ast.Unsupported{Feature: "CAST to " + strings.ToUpper(name)}
	}
}

func (c *cursor) parseOptionalLength() ast.Expression {
	if !c.Token.Is("(") {
		return nullLiteral
	}
	return parseInParentheses(c, c.parseLength)
}

func (c *cursor) parseLength() ast.Expression {
	first := c.Token
	return c.newLiteral(ast.LiteralInteger, first, c.ExpectLength())
}

// parseFloatPrecision returns the type that FLOAT with an optional number of bits stands for.
func (c *cursor) parseFloatPrecision() string {
	const floatBits, doubleBits, tooBigPrecision = 24, 53, 1426
	if !c.Accept("(") {
		return "float"
	}
	bitCount, _ := strconv.Atoi(c.ExpectKind(lexer.Integer)) // An overflow yields the largest int.
	if c.Expect(")"); bitCount > doubleBits {
		c.Fail(sqlerror.New(tooBigPrecision, "Too-big precision %d specified for 'CAST'. Maximum is %d.", bitCount, doubleBits))
	}
	if bitCount > floatBits {
		return "double"
	}
	return "float"
}

var characterSetShorthands = map[string]string{"ascii": "latin1", "unicode": "ucs2", "byte": "binary"}

func (c *cursor) parseCharacterCast(operand ast.Expression) ast.Expression {
	length, characterSet := c.parseOptionalLength(), nullLiteral
	hasBinaryCollation := c.Accept("binary")
	if c.acceptCharacterSetKeyword() {
		characterSet = c.parseCharacterSetName()
	} else if shorthand := c.AcceptAny("ascii", "unicode", "byte"); shorthand != "" {
		characterSet = newName(characterSetShorthands[shorthand])
	}
	if hasBinaryCollation || c.Accept("binary") {
		return newOperation("cast as char binary", operand, length, characterSet)
	}
	return newOperation("cast as char", operand, length, characterSet)
}

func (c *cursor) parseCharacterSetName() *ast.Literal {
	token := c.Token
	return newName(c.addCollationMark(c.parseIdentifierOrString(), token))
}

// addCollationMark returns characterSet, which token names, or catalog.MySQL57UTF8MB4 if its mark follows token.
func (c *cursor) addCollationMark(characterSet string, token lexer.Token) string {
	if strings.EqualFold(characterSet, "utf8mb4") && strings.HasPrefix(c.text[token.EndOffset():], catalog.MySQL57CollationMark) {
		return catalog.MySQL57UTF8MB4
	}
	return characterSet
}

func (c *cursor) acceptCharacterSetKeyword() bool {
	return c.Accept("character", "set") || c.Accept("char", "set") || c.Accept("charset")
}
