package parser

import (
	"strconv"
	"strings"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/lexer"
)

const (
	// minBulkTokenCount is the length from which the tree of an INSERT takes about half a megabyte.
	minBulkTokenCount = 10_000
	// maxValueBlockLength bounds the values of a VALUES list that are allocated together, unless one row has more.
	maxValueBlockLength = 1024
)

var defaultKeyword ast.Expression = &ast.Default{}

func (c *cursor) parseInsert() *ast.Insert {
	c.query.Writes = true
	insert := &ast.Insert{Replaces: c.Advance().Is("replace")}
	c.parseHints()
	c.AcceptAny("low_priority", "high_priority", "delayed")
	insert.Ignores = !insert.Replaces && c.Accept("ignore")
	c.Accept("into")
	insert.Table = c.newTable(c.parseTableName(), c.parsePartitions(), "")
	if c.Accept("set") {
		insert.Rows = make([][]ast.Expression, 1)
		for _, assignment := range c.parseColumnAssignments() {
			insert.Columns, insert.Rows[0] = append(insert.Columns, assignment.Column), append(insert.Rows[0], assignment.Value)
		}
	} else {
		c.parseInsertSource(insert)
	}
	if insert.Query == nil && c.Accept("as") {
		insert.RowAlias, insert.ColumnAliases = c.foldName(c.parseUnreservedIdentifier()), c.parseOptionalIdentifiers()
	}
	if !insert.Replaces && c.Accept("on") {
		c.Expect("duplicate", "key", "update")
		insert.OnDuplicate = c.parseColumnAssignments()
	}
	return insert
}

// parseInsertSource parses the optional column list, and the rows or query.
func (c *cursor) parseInsertSource(insert *ast.Insert) {
	if ahead := *c; !c.Accept("(", ")") && ahead.Accept("(") && ahead.isAtIdentifier() {
		insert.Columns = parseListInParentheses(c, c.parseColumnName)
	}
	if c.IsAt("values", "value") && !c.isAtQuery() {
		c.Advance()
		insert.Rows = c.parseRows("(")
		return
	}
	insert.Query = c.parseQueryExpression()
	if values, isValues := insert.Query.(*ast.Values); isValues && values.With == nil && values.OrderBy == nil && values.Limit == nil {
		insert.Query, insert.Rows = nil, values.Rows
	}
}

// parseRows parses the rows of VALUES, each of which starts with the tokens opening.
func (c *cursor) parseRows(opening ...string) (rows [][]ast.Expression) {
	var block []ast.Expression
	for hasRow := true; hasRow; hasRow = c.Accept(",") {
		if c.mayDeferRows && c.query.Writes && c.subqueryDepth == 0 {
			// A bulk insert waits for memory when it runs, so its first rows must not fail for lack of it.
			if c.reservedCount = c.TokenCount; c.TokenCount >= minBulkTokenCount {
				c.skipRows(opening)
				break
			}
		}
		if len(rows) > 0 && cap(block) < len(rows[0]) {
			width := len(rows[0])
			block = make([]ast.Expression, 0, max(width, min(width*len(rows), maxValueBlockLength)))
		}
		row := c.appendRow(block, opening)
		rows, block = append(rows, row[:len(row):len(row)]), row[len(row):]
	}
	return rows
}

// skipRows checks the syntax of the remaining rows of a bulk insert, in memory that it reuses for each row.
func (c *cursor) skipRows(opening []string) {
	c.query.IsBulkInsert = true
	var row []ast.Expression
	for hasRow := true; hasRow; hasRow = c.Accept(",") {
		c.literals, c.reservedCount = c.literals[:0], c.TokenCount
		row = c.appendRow(row[:0], opening)
	}
}

func (c *cursor) appendRow(row []ast.Expression, opening []string) []ast.Expression {
	c.checkLimits()
	c.Expect(opening...)
	for hasValue := !c.Token.Is(")"); hasValue; hasValue = c.Accept(",") {
		row = append(row, c.parseExpressionOrDefault())
	}
	if c.Expect(")"); len(row) == 0 {
		c.TokenCount++ // An empty row takes memory too.
	}
	return row
}

func (c *cursor) parseExpressionOrDefault() ast.Expression {
	if c.Token.Is("default") && !c.Peek().Is("(") {
		c.Advance()
		c.checkLimits()
		return defaultKeyword
	}
	return c.parseExpression()
}

func (c *cursor) parseColumnAssignments() []ast.ColumnAssignment {
	return parseList(c, func() ast.ColumnAssignment {
		column := c.parseColumnName()
		c.ExpectAny("=", ":=")
		return ast.ColumnAssignment{Column: column, Value: c.parseExpressionOrDefault()}
	})
}

func (c *cursor) parseUpdate(with *ast.With) *ast.Update {
	c.query.Writes = true
	c.parseHints()
	c.Accept("low_priority")
	update := &ast.Update{Ignores: c.Accept("ignore"), RowSelection: ast.RowSelection{With: with, From: c.parseTables()}}
	c.Expect("set")
	update.Assignments, update.Where = c.parseColumnAssignments(), c.parseOptionalCondition("where")
	c.parseOrderAndCount(&update.RowSelection)
	return update
}

func (c *cursor) parseOrderAndCount(selection *ast.RowSelection) {
	if selection.OrderBy = c.parseOrderBy(); c.Accept("limit") {
		selection.Limit = &ast.Limit{Count: c.parseRowCount()}
	}
}

func (c *cursor) parseDelete(with *ast.With) *ast.Delete {
	c.query.Writes, c.query.HasFromClause = true, true
	c.parseHints()
	deletion := &ast.Delete{RowSelection: ast.RowSelection{With: with}}
	for c.IsAt("low_priority", "quick", "ignore") {
		deletion.Ignores = c.Advance().Is("ignore") || deletion.Ignores
	}
	sourceKeyword := "from"
	if c.Accept("from") {
		sourceKeyword = "using"
	}
	targets := parseList(c, c.parseTargetTable)
	if sourceKeyword == "using" && len(targets) == 1 && !c.Previous.Is("*") && !c.Token.Is("using") {
		deletion.From = []ast.TableExpression{&ast.Table{Name: targets[0], Alias: c.foldName(c.parseTableAlias()), Partitions: c.parsePartitions()}}
		deletion.Where = c.parseOptionalCondition("where")
		c.parseOrderAndCount(&deletion.RowSelection)
		return deletion
	}
	c.Expect(sourceKeyword)
	deletion.Targets, deletion.From, deletion.Where = targets, c.parseTables(), c.parseOptionalCondition("where")
	return deletion
}

func (c *cursor) parseLoad() *ast.Load {
	c.query.Writes = true
	c.AcceptAny("low_priority", "concurrent")
	load := &ast.Load{IsLocal: c.Accept("local")}
	c.Expect("infile")
	load.Path, load.Replaces = c.ExpectKind(lexer.String), c.AcceptAny("replace", "ignore") == "replace"
	c.Expect("into", "table")
	if load.Table = c.newTable(c.parseTableName(), c.parsePartitions(), ""); c.acceptCharacterSetKeyword() {
		load.CharacterSet = strings.ToLower(c.parseIdentifierOrString())
	}
	if load.Format = c.parseFileFormat(); c.Accept("ignore") {
		load.SkippedLineCount, _ = strconv.Atoi(c.ExpectKind(lexer.Integer)) // An overflow yields the largest int.
		c.ExpectAny("lines", "rows")
	}
	if !c.Accept("(", ")") && c.Token.Is("(") {
		load.Fields = parseListInParentheses(c, func() ast.Expression {
			if c.Token.Is("@") {
				return new(c.parseTargetVariable())
			}
			return c.parseColumnName()
		})
	}
	if c.Accept("set") {
		load.Assignments = c.parseColumnAssignments()
	}
	if c.query.ParameterCount > 0 {
		c.Fail(sqlerror.NewUnsupported("placeholders in LOAD DATA"))
	}
	return load
}

func (c *cursor) parseFileFormat() ast.FileFormat {
	format := ast.FileFormat{FieldTerminator: "\t", Escape: `\`, LineTerminator: "\n"}
	if c.mode.NoBackslashEscapes {
		format.Escape = ""
	}
	if c.AcceptAny("fields", "columns") != "" {
		c.parseDelimiters(map[string]*string{
			"terminated": &format.FieldTerminator, "enclosed": &format.Enclosure, "optionally": &format.Enclosure, "escaped": &format.Escape,
		})
	}
	if c.Accept("lines") {
		c.parseDelimiters(map[string]*string{"terminated": &format.LineTerminator, "starting": &format.LinePrefix})
	}
	return format
}

// parseDelimiters parses one or more clauses. targets maps the first word of each to its destination.
func (c *cursor) parseDelimiters(targets map[string]*string) {
	target := lexer.LookupToken(targets, c.Token)
	if target == nil {
		c.FailSyntax()
	}
	for ; target != nil; target = lexer.LookupToken(targets, c.Token) {
		if c.Advance().Is("optionally") {
			c.Expect("enclosed")
		}
		c.Expect("by")
		*target = c.parseBytes()
	}
}
