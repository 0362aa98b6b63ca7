package syntax

import (
	"cmp"
	"math"
	"strconv"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/lexer"
)

func (p *parser) parseCreateTable() {
	s := p.statement
	s.Object, s.IsConditional = ObjectTable, p.Accept("if", "not", "exists")
	s.Names = []Name{p.parseName()}
	if isParenthesized := p.Accept("(", "like"); isParenthesized || p.Accept("like") {
		s.Like = new(p.parseName())
		if isParenthesized {
			p.Expect(")")
		}
		return
	}
	if p.IsAt("(") && !p.isAtQuery() {
		p.parseElementList()
	}
	for p.acceptTableOption() {
		p.Accept(",")
	}
	p.acceptPartitioning()
	if p.AcceptAny("ignore", "replace") != "" {
		s.Unsupported = "CREATE TABLE ... IGNORE or REPLACE SELECT"
	}
	if p.Accept("as") || p.isAtQuery() {
		s.Select = p.parseRemainder()
	}
}

func (p *parser) isAtQuery() bool {
	cursor := p.Cursor
	for cursor.Accept("(") {
	}
	return cursor.IsAt("select", "with", "table", "values")
}

func (p *parser) parseElementList() {
	p.Expect("(")
	for isMore := true; isMore; isMore = p.Accept(",") {
		if !p.acceptConstraintOrIndex() {
			p.parseColumn()
		}
	}
	p.Expect(")")
}

var (
	numericTableOptions = []string{
		"AUTO_INCREMENT", "AVG_ROW_LENGTH", "CHECKSUM", "TABLE_CHECKSUM", "DELAY_KEY_WRITE", "KEY_BLOCK_SIZE", "MAX_ROWS", "MIN_ROWS",
	}
	defaultableTableOptions = []string{"PACK_KEYS", "STATS_AUTO_RECALC", "STATS_PERSISTENT", "STATS_SAMPLE_PAGES"}
	textTableOptions        = []string{"COMMENT", "COMPRESSION", "CONNECTION", "ENCRYPTION"}
	// ignoredTableOptions concern the files of the MySQL server.
	ignoredTableOptions = []string{
		"PASSWORD", "SECONDARY_ENGINE", "AUTOEXTEND_SIZE", "INSERT_METHOD", "STORAGE",
	}
)

func (p *parser) acceptTableOption() bool {
	table := &p.statement.Table
	if p.Accept("default") && !p.IsAt("charset", "character", "char", "collate") {
		p.FailSyntax()
	}
	var option catalog.TableOption
	acceptName := func(names ...string) bool {
		if option.Name = p.AcceptAny(names...); option.Name != "" {
			p.Accept("=")
		}
		return option.Name != ""
	}
	switch {
	case p.acceptCharsetOption(&table.Charset):
		return true
	case p.Accept("start", "transaction"):
		p.recordServerOption()
		return true
	case acceptName(numericTableOptions...):
		option.Name, option.Value = strings.TrimPrefix(option.Name, "TABLE_"), p.parseOptionNumber()
	case acceptName(defaultableTableOptions...):
		if p.Accept("default") {
			break
		}
		option.Value = p.parseOptionNumber()
		minimum, maximum := 0, 1
		if option.Name == "STATS_SAMPLE_PAGES" {
			minimum, maximum = 1, math.MaxUint16
		}
		if number, err := strconv.Atoi(option.Value); err != nil || number < minimum || number > maximum {
			p.rejectSyntax()
		}
	case acceptName(textTableOptions...):
		option.Value = p.parseText()
	case acceptName("ENGINE"):
		option.Value = p.parseLowerCaseName()
	case acceptName("TABLESPACE"):
		option.Value = p.parseIdentifier()
	case acceptName("ROW_FORMAT"):
		if !p.Accept("default") {
			option.Value = p.ExpectAny("DYNAMIC", "FIXED", "COMPRESSED", "REDUNDANT", "COMPACT")
		}
	case acceptName("UNION"):
		p.statement.ServerOptions = append(p.statement.ServerOptions, option.Name)
		p.skipParentheses()
		return true
	case p.acceptEngineAttribute():
		return true
	case p.Accept("data", "directory"), p.Accept("index", "directory"), acceptName(ignoredTableOptions...):
		p.statement.ServerOptions = append(p.statement.ServerOptions, cmp.Or(option.Name, "DIRECTORY"))
		p.Accept("=")
		p.ExpectKind(lexer.Word, lexer.QuotedIdentifier, lexer.String, lexer.Integer)
		return true
	default:
		return false
	}
	table.Options = append(table.Options, option)
	return true
}

// parseOptionNumber drops a fraction, as MySQL does.
func (p *parser) parseOptionNumber() string {
	integer, _, _ := strings.Cut(p.ExpectKind(lexer.Integer, lexer.Decimal), ".")
	return cmp.Or(integer, "0")
}

func (p *parser) acceptAlgorithmOrLock() bool {
	switch {
	case p.Accept("algorithm"):
		p.Accept("=")
		p.statement.Table.Algorithm = p.ExpectAny("DEFAULT", "INSTANT", "INPLACE", "COPY")
	case p.Accept("lock"):
		p.Accept("=")
		p.statement.Table.ForbidsLock = p.ExpectAny("default", "none", "shared", "exclusive") == "none"
	default:
		return false
	}
	p.statement.MethodValues = append(p.statement.MethodValues, p.Previous)
	return true
}

func (p *parser) parseAlterTable() {
	p.statement.ClausesStart = p.Previous.EndOffset()
	if !p.IsAtEnd() && !p.IsAt("partition") && !p.IsAt("remove") {
		for isMore := true; isMore; isMore = p.Accept(",") {
			p.parseAlterClause()
		}
	}
	p.statement.ClausesEnd = p.Previous.EndOffset()
	if p.Accept("remove", "partitioning") {
		p.statement.Table.PartitionChange = &PartitionChange{Verb: "remove"}
	} else {
		p.acceptPartitioning()
	}
}

func (p *parser) parseAlterClause() {
	table := &p.statement.Table
	switch {
	case p.Peek().Is("partition") && p.acceptPartitionChange():
	case p.Accept("add"):
		if !p.Accept("column") && p.acceptConstraintOrIndex() {
			return
		}
		if p.IsAt("(") {
			p.parseElementList()
		} else {
			p.parseColumnPosition(p.parseColumn())
		}
	case p.Accept("modify"):
		p.Accept("column")
		column := p.parseColumn()
		column.OldName = column.Name
		p.parseColumnPosition(column)
	case p.Accept("change"):
		p.Accept("column")
		oldName := p.parseIdentifier()
		column := p.parseColumn()
		column.OldName = oldName
		p.parseColumnPosition(column)
	case p.Accept("drop"):
		p.parseDropClause()
	case p.Accept("alter"):
		p.parseEditClause()
	case p.Accept("rename"):
		p.parseRenameClause()
	case p.Accept("convert", "to"):
		if !p.acceptCharsetKeyword() {
			p.FailSyntax()
		}
		table.Charset.Collation = ""
		if p.Accept("default") {
			if table.Charset.Charset != "" && !p.options.IsTrusted {
				p.statement.Unsupported = "CHARACTER SET together with CONVERT TO CHARACTER SET DEFAULT"
			}
			table.Charset.Charset = "default"
		} else {
			p.parseCharsetOptionValue(&table.Charset.Charset)
		}
		if p.Accept("collate") {
			table.Charset.Collation = p.parseLowerCaseName()
		}
		table.ConvertTo = new(table.Charset)
	case p.Accept("order", "by"):
		table.OrderColumns = lexer.ParseList(&p.Cursor, func() string {
			defer p.AcceptAny("asc", "desc")
			return p.parseOptionalName().Name
		})
	case p.Accept("with", "validation"):
		p.statement.Table.ValidatesRows = true
		p.recordServerOption()
	case p.AcceptAny("secondary_load", "secondary_unload") != "", p.Accept("without", "validation"):
		p.recordServerOption()
	case p.Accept("discard", "tablespace"), p.Accept("import", "tablespace"):
		p.statement.Unsupported = "DISCARD or IMPORT TABLESPACE"
	case p.Accept("force"):
		p.statement.Table.ForcesRebuild = true
	case p.acceptAlgorithmOrLock(), p.Accept("disable", "keys"), p.Accept("enable", "keys"):
	case p.acceptTableOption():
		for p.acceptTableOption() {
		}
	default:
		p.FailSyntax()
	}
}

func (p *parser) parseColumnPosition(column *Column) {
	if column.First = p.Accept("first"); !column.First && p.Accept("after") {
		column.After = p.parseLateCheckedIdentifier()
	}
}

func (p *parser) parseDropClause() {
	table := &p.statement.Table
	switch {
	case p.Accept("primary", "key"):
		table.DropIndexes = append(table.DropIndexes, catalog.PrimaryKeyName)
	case p.AcceptAny("index", "key") != "":
		table.DropIndexes = append(table.DropIndexes, p.parseLateCheckedIdentifier())
	case p.Accept("foreign", "key"):
		table.DropConstraints = append(table.DropConstraints, ConstraintName{"foreign key", p.parseLateCheckedIdentifier()})
	case p.IsAt("check", "constraint"):
		table.DropConstraints = append(table.DropConstraints, ConstraintName{p.AcceptAny("check", "constraint"), p.parseLateCheckedIdentifier()})
	default:
		p.Accept("column")
		table.DropColumns = append(table.DropColumns, p.parseLateCheckedIdentifier())
		p.AcceptAny("restrict", "cascade")
	}
}

func (p *parser) parseEditClause() {
	table := &p.statement.Table
	if p.Accept("index") {
		name := p.parseLateCheckedIdentifier()
		table.IndexVisibilities = append(table.IndexVisibilities, IndexVisibility{name, p.ExpectAny("visible", "invisible") == "invisible"})
		return
	}
	if keyword := p.AcceptAny("check", "constraint"); keyword != "" {
		name := ConstraintName{keyword, p.parseLateCheckedIdentifier()}
		table.CheckEnforcements = append(table.CheckEnforcements, CheckEnforcement{name, !p.Accept("not")})
		p.Expect("enforced")
		return
	}
	p.Accept("column")
	edit := ColumnEdit{Name: p.parseLateCheckedIdentifier()}
	switch {
	case p.Accept("drop", "default"):
		edit.DropDefault = true
	case p.Accept("set", "default"):
		if p.IsAt(currentTimestampNames...) {
			p.FailSyntax()
		}
		edit.SetDefault = p.parseDefault()
		// Only in this clause, MySQL ignores the parentheses around a literal.
		if expression := edit.SetDefault.Expression; expression != nil && expression.Literal != nil && expression.Text == expression.Literal.format() {
			edit.ParenthesizedDefault, edit.SetDefault = edit.SetDefault, &Default{Literal: expression.Literal}
		}
	default:
		p.Expect("set")
		edit.Invisible = new(p.ExpectAny("visible", "invisible") == "invisible")
	}
	table.ColumnEdits = append(table.ColumnEdits, edit)
}

func (p *parser) parseRenameClause() {
	table := &p.statement.Table
	keyword := p.AcceptAny("column", "index", "key")
	if keyword == "" {
		p.AcceptAny("to", "as", "=")
		table.RenameTo = new(p.parseName())
		return
	}
	from := p.parseLateCheckedIdentifier()
	p.Expect("to")
	to := p.parseLateCheckedIdentifier()
	switch {
	case keyword != "column":
		table.IndexRenames = append(table.IndexRenames, Rename{from, to})
	case to == "":
		p.Fail(sqlerror.New(sqlerror.WrongColumnName, "Incorrect column name ''"))
	default:
		table.ColumnEdits = append(table.ColumnEdits, ColumnEdit{Name: from, NewName: to})
	}
}
