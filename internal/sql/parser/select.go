package parser

import (
	"strings"
	"unicode/utf8"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/lexer"
)

const (
	// maxItemNameLength is the number of bytes of an expression's text that MySQL keeps as its name.
	maxItemNameLength = 255
)

func (c *cursor) parseSelect() *ast.Select {
	c.Expect("select")
	block := &ast.Select{JoinHints: parseJoinHints(c.parseHints())}
	c.parseSelectOptions(block)
	block.Items = c.parseSelectItems()
	if c.parseInto(); c.Accept("from") {
		if c.query.HasFromClause = true; !c.Accept("dual") {
			block.From = c.parseTables()
		}
	}
	block.Where = c.parseOptionalCondition("where")
	if c.Accept("group") {
		c.parseGroupBy(block)
	}
	if block.Having = c.parseOptionalCondition("having"); c.Accept("window") {
		block.Windows = parseList(c, c.parseNamedWindow)
	}
	return block
}

func (c *cursor) parseSelectOptions(block *ast.Select) {
	for hasAll := false; ; {
		switch option := c.AcceptAny("all", "distinct", "distinctrow", "straight_join", "sql_calc_found_rows",
			"high_priority", "sql_small_result", "sql_big_result", "sql_buffer_result", "sql_cache", "sql_no_cache"); option {
		case "all":
			hasAll = true
		case "distinct", "distinctrow":
			block.Distinct = true
		case "straight_join":
			block.StraightJoin = true
		case "sql_big_result":
			block.BigResult = true
		case "sql_calc_found_rows":
			block.CountsAllRows, c.query.CountsAllRows = true, true
			fallthrough
		case "high_priority", "sql_buffer_result":
			block.BuffersResult = block.BuffersResult || option == "sql_buffer_result"
			if c.subqueryDepth > 0 || c.isAfterSetOperator {
				c.Fail(sqlerror.New(sqlerror.CannotUseOptionHere, "Incorrect usage/placement of '%s'", strings.ToUpper(option)))
			}
		case "":
			if hasAll && block.Distinct {
				c.Fail(sqlerror.New(sqlerror.WrongUsage, "Incorrect usage of ALL and DISTINCT"))
			}
			return
		}
	}
}

func (c *cursor) parseOptionalCondition(keyword string) ast.Expression {
	if !c.Accept(keyword) {
		return nil
	}
	return c.parseExpression()
}

func (c *cursor) parseGroupBy(block *ast.Select) {
	if c.Expect("by"); c.Accept("rollup", "(") {
		block.GroupBy, block.Rollup = c.parseExpressions(), true
		c.Expect(")")
		return
	}
	block.GroupBy, block.Rollup = c.parseExpressions(), c.Accept("with", "rollup")
}

func (c *cursor) parseSelectItems() []ast.SelectItem {
	firstOffset := c.Token.Offset
	return parseList(c, func() ast.SelectItem {
		start, item := c.Cursor, ast.SelectItem{Start: c.Token.Offset}
		if isWildcard := item.Start == firstOffset && c.Accept("*") || c.acceptTableWildcard(&item.Table); isWildcard {
			item.End = c.Previous.EndOffset()
			return item
		}
		item.Value = c.parseExpression()
		item.End = c.Previous.EndOffset()
		if item.HasAlias = c.Accept("as") || c.Token.Kind == lexer.String || c.isAtIdentifier(); !item.HasAlias {
			item.Name = ReplaceSupplementaryCharacters(c.deriveItemName(item.Value, start))
		} else if c.Token.Kind == lexer.String {
			alias := c.ExpectKind(lexer.String)
			if item.Name = ReplaceSupplementaryCharacters(alias); item.Name != alias && c.mode.RejectsSupplementaryAliases {
				c.Fail(sqlerror.New(sqlerror.CannotConvertString, "Cannot convert string '%.64s' from utf8mb4 to utf8mb3", alias))
			}
		} else {
			item.Name = c.parseUnreservedIdentifier()
		}
		item.Name = TrimItemName(item.Name)
		return item
	})
}

// acceptTableWildcard consumes table.* or database.table.*, if that is next, and sets table.
func (c *cursor) acceptTableWildcard(table *ast.Name) bool {
	if !c.isAtIdentifier() {
		return false
	}
	var name ast.Name
	for ahead := c.Cursor; name.Database == "" && (ahead.Token.Kind == lexer.Word || ahead.Token.Kind == lexer.QuotedIdentifier); {
		if name = (ast.Name{Database: name.Name, Name: c.decodeIdentifier(ahead.Advance())}); !ahead.Accept(".") {
			break
		}
		if ahead.Accept("*") {
			c.Cursor, *table = ahead, c.foldTableName(name)
			return true
		}
	}
	return false
}

// deriveItemName returns the name of the select item value, which extends from start to the last token consumed.
func (c *cursor) deriveItemName(value ast.Expression, start lexer.Cursor) string {
	switch value := value.(type) {
	case *ast.ColumnName:
		return value.Name
	case *ast.Literal:
		isNumber := value.Kind == ast.LiteralInteger || value.Kind == ast.LiteralDecimal || value.Kind == ast.LiteralFloat
		if value.Kind == ast.LiteralNull {
			return "NULL"
		} else if isNumber && value.Value[0] != '-' {
			return value.Value
		}
		// Adjacent strings have the name of the first one.
		for ahead := start; value.Kind == ast.LiteralString && ahead.Token.Offset <= c.Previous.Offset && !ahead.IsAtEnd(); ahead.Advance() {
			if ahead.Token.Kind == lexer.String {
				name := ahead.Token.Unquote(c.mode.Mode)
				if !utf8.ValidString(name) {
					name = decodeLiteralName(name, value)
				}
				return name
			}
		}
	}
	return c.GetTextSince(start)
}

// ReplaceSupplementaryCharacters returns name with "?" for each character outside utf8mb3, the character set of MySQL's column names.
func ReplaceSupplementaryCharacters(name string) string {
	isSupplementary := func(character rune) bool { return utf8.RuneLen(character) == utf8.UTFMax }
	if !strings.ContainsFunc(name, isSupplementary) {
		return name
	}
	return strings.Map(func(character rune) rune {
		if isSupplementary(character) {
			return '?'
		}
		return character
	}, name)
}

// TrimItemName returns the name of the result column for the alias or text of a select item.
func TrimItemName(name string) string {
	name, _, _ = strings.Cut(name, "\x00")
	name = strings.TrimLeftFunc(name, func(c rune) bool { return c <= ' ' })
	return strings.ToValidUTF8(name[:min(len(name), maxItemNameLength)], "")
}
