package syntax

import (
	"cmp"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/lexer"
	sqlparser "github.com/transload/transload/internal/sql/parser"
)

// MaxNameLength is MySQL's limit on the characters of an identifier.
const MaxNameLength = 64

// Options are the session settings that affect parsing.
type Options struct {
	lexer.Mode
	// Database qualifies unqualified names.
	Database                                                   string
	RealAsFloat, PipesAsConcat, HighNotPrecedence, IgnoreSpace bool
	// IsTrusted tells that a MySQL server has accepted the statement. Any word may then be a name,
	// because versions reserve different ones.
	IsTrusted bool
	// ClientCollation is that of the statement before it was converted to UTF-8, and Collation is
	// that of string literals.
	ClientCollation, Collation catalog.Collation
	// DefaultWeekFormat becomes the second argument of a WEEK that has none.
	DefaultWeekFormat int
	NameCase          catalog.NameCase
	// CastsTimestampCalls prints TIMESTAMP(x) as MySQL does, as a cast without fractional seconds. An index part keeps its fraction.
	CastsTimestampCalls bool
}

type parser struct {
	lexer.Cursor
	options    Options
	statement  *Statement
	definition sqlparser.Definition
	// expression collects the references of the expression being printed; depth is its nesting.
	expression    *Expression
	depth         int
	isInIndexPart bool
	// getTimeScale is set by FormatResolved.
	getTimeScale func(*ast.Call) int
}

func newParser(text string, options Options) *parser {
	mode := sqlparser.Mode{Mode: options.Mode, PipesAsConcat: options.PipesAsConcat, HighNotPrecedence: options.HighNotPrecedence}
	definition := sqlparser.Definition{Text: text, Mode: mode, AcceptsReservedNames: options.IsTrusted}
	return &parser{Cursor: lexer.NewCursor(text, options.Mode), options: options, statement: &Statement{}, definition: definition}
}

// Parse parses one statement in UTF-8. For a statement that is not DDL, the Action is ActionNone.
func Parse(text string, options Options) (*Statement, error) {
	p := newParser(text, options)
	p.statement.Action = Action(p.AcceptAny("CREATE", "ALTER", "DROP", "RENAME", "TRUNCATE"))
	switch p.statement.Action {
	case ActionCreate:
		p.parseCreate()
	case ActionAlter:
		p.parseAlter()
	case ActionDrop:
		p.parseDrop()
	case ActionRename:
		p.parseRename()
	case ActionTruncate:
		p.Accept("table")
		p.statement.Object, p.statement.Names = ObjectTable, []Name{p.parseName()}
	}
	if p.statement.Object == "" {
		return &Statement{}, nil
	}
	for p.Accept(";") {
	}
	if p.Token.Kind != lexer.End {
		p.FailSyntax()
	}
	return p.statement, p.Err()
}

func (p *parser) parseCreate() {
	s := p.statement
	switch s.IsTemporary = p.Accept("temporary"); {
	case s.IsTemporary && !p.IsAt("table"):
		s.Object = ObjectTable
		p.FailSyntax()
	case p.Accept("table"):
		p.parseCreateTable()
	case p.AcceptAny("database", "schema") != "":
		s.Object, s.IsConditional = ObjectDatabase, p.Accept("if", "not", "exists")
		s.Names = []Name{{Database: p.parseDatabaseName()}}
		p.parseDatabaseOptions()
	case p.IsAt("index", "unique", "fulltext"), p.IsAt("spatial") && p.Peek().Is("index"):
		p.parseCreateIndex()
	default:
		s.Program.OrReplace = p.Accept("or", "replace")
		p.parseProgram()
	}
}

func (p *parser) parseAlter() {
	s := p.statement
	switch {
	case p.Accept("table"):
		s.Object, s.Names = ObjectTable, []Name{p.parseName()}
		p.parseAlterTable()
	case p.AcceptAny("database", "schema") != "":
		s.Object, s.Names = ObjectDatabase, []Name{{}}
		// MySQL takes CHARSET and ENCRYPTION for the name. The binlog of an earlier release may have them as options.
		if p.IsAt("default", "character", "char", "collate", "read") || p.options.IsTrusted && p.IsAt("charset", "encryption") && !p.Peek().Is("default") {
			s.Names[0].Database, s.ClausesStart = p.getDefaultDatabase(), p.Previous.EndOffset()
		} else {
			s.Names[0].Database = p.parseDatabaseName()
		}
		p.parseDatabaseOptions()
	default:
		p.parseProgram()
	}
}

func (p *parser) parseDrop() {
	s := p.statement
	s.IsTemporary = p.Accept("temporary")
	keyword := p.AcceptAny("TABLE", "TABLES", "VIEW", "DATABASE", "SCHEMA", "INDEX", "TRIGGER", "PROCEDURE", "FUNCTION", "EVENT")
	if s.Object = catalog.ObjectKind(keyword); s.IsTemporary && !strings.HasPrefix(keyword, "TABLE") {
		p.FailSyntax()
	}
	s.IsConditional = keyword != "INDEX" && p.Accept("if", "exists")
	switch keyword {
	case "":
	case "TABLE", "TABLES", "VIEW":
		s.Object = catalog.ObjectKind(strings.TrimSuffix(keyword, "S"))
		s.Names = lexer.ParseList(&p.Cursor, p.parseName)
		p.AcceptAny("restrict", "cascade")
	case "DATABASE", "SCHEMA":
		s.Object, s.Names = ObjectDatabase, []Name{{Database: p.parseDatabaseName()}}
	case "INDEX":
		s.Table.DropIndexes = []string{p.parseLateCheckedIdentifier()}
		p.Expect("on")
		s.Names = []Name{p.parseName()}
		for p.acceptAlgorithmOrLock() {
		}
	default:
		s.Names = []Name{p.parseName()}
	}
}

func (p *parser) parseRename() {
	if p.AcceptAny("table", "tables") == "" {
		return
	}
	s := p.statement
	s.Object = ObjectTable
	for isMore := true; isMore; isMore = p.Accept(",") {
		s.Names = append(s.Names, p.parseName())
		p.Expect("to")
		s.Names = append(s.Names, p.parseName())
	}
}

func (p *parser) parseDatabaseOptions() {
	if p.statement.Action == ActionAlter && p.IsAtEnd() {
		p.FailSyntax()
	}
	for !p.IsAtEnd() {
		p.Accept("default")
		switch {
		case p.acceptCharsetOption(&p.statement.Table.Charset):
		case p.statement.Action == ActionAlter && p.Accept("read", "only"):
			p.Accept("=")
			if !p.Accept("default") && p.parseInteger() != 0 {
				p.statement.Unsupported = "READ ONLY databases"
			}
		default:
			p.Expect("encryption")
			p.Accept("=")
			p.statement.Table.Options = append(p.statement.Table.Options, catalog.TableOption{Name: "ENCRYPTION", Value: p.parseText()})
		}
	}
}

func (p *parser) acceptCharsetKeyword() bool {
	return p.Accept("charset") || p.Accept("character", "set") || p.Accept("char", "set")
}

func (p *parser) acceptCharsetOption(clause *CharsetClause) bool {
	target := &clause.Charset
	if p.Accept("collate") {
		target = &clause.Collation
	} else if !p.acceptCharsetKeyword() {
		return false
	}
	p.Accept("=")
	p.parseCharsetOptionValue(target)
	return true
}

func (p *parser) parseCharsetOptionValue(target *string) {
	previous := *target
	if *target = p.parseLowerCaseName(); previous != "" && previous != *target && !p.options.IsTrusted {
		p.Fail(sqlerror.New(sqlerror.ConflictingDeclarations, "Conflicting declarations: '%s' and '%s'", previous, *target))
	}
}

// parseLowerCaseName parses the name of a character set, collation or engine.
func (p *parser) parseLowerCaseName() string {
	if p.IsAt("default") {
		p.rejectSyntax()
	}
	return strings.ToLower(p.ExpectKind(lexer.Word, lexer.QuotedIdentifier, lexer.String))
}

// rejectSyntax reports a syntax error, unless a MySQL server, perhaps of another version, has accepted the statement.
func (p *parser) rejectSyntax() {
	if !p.options.IsTrusted {
		p.FailSyntax()
	}
}

// recordServerOption adds the previous token to Statement.ServerOptions.
func (p *parser) recordServerOption() {
	p.statement.ServerOptions = append(p.statement.ServerOptions, strings.ToUpper(p.Previous.Text))
}

func (p *parser) isAtIdentifier() bool {
	return p.Token.Kind == lexer.QuotedIdentifier || (p.Token.Kind == lexer.Word && !p.Token.IsReserved())
}

func (p *parser) parseIdentifier() string {
	name := p.parseUnboundedIdentifier()
	if err := checkNameLength(name); err != nil {
		p.Fail(err)
	}
	return name
}

// parseLateCheckedIdentifier parses a name whose length MySQL checks only after the implicit commit.
func (p *parser) parseLateCheckedIdentifier() string {
	name := p.parseUnboundedIdentifier()
	p.statement.NameLengthError = cmp.Or(p.statement.NameLengthError, checkNameLength(name))
	return name
}

func checkNameLength(name string) error {
	if utf8.RuneCountInString(name) > MaxNameLength {
		return sqlerror.New(sqlerror.TooLongIdentifier, "Identifier name '%.100s' is too long", name)
	}
	return nil
}

func (p *parser) parseUnboundedIdentifier() string {
	if (!p.isAtIdentifier() || p.isAtFunctionKeyword()) && !p.options.IsTrusted && !p.Previous.Is(".") && !p.Peek().Is(".") {
		p.FailSyntax()
	}
	name := p.ExpectKind(lexer.Word, lexer.QuotedIdentifier)
	if p.options.IsTrusted && utf8.ValidString(name) {
		name = strings.Map(replaceSupplementaryCharacter, name)
	}
	if !utf8.ValidString(name) || strings.ContainsFunc(name, func(character rune) bool { return character == 0 || character > 0xFFFF }) {
		p.Fail(sqlerror.New(sqlerror.InvalidCharacterString, "Invalid utf8mb3 character string: %q", name))
	}
	return name
}

// replaceSupplementaryCharacter converts a character of a name to utf8mb3, as MySQL does.
func replaceSupplementaryCharacter(character rune) rune {
	if character > 0xFFFF {
		return '?'
	}
	return character
}

func (p *parser) parseIdentifierList() []string {
	p.Expect("(")
	names := lexer.ParseList(&p.Cursor, p.parseIdentifier)
	p.Expect(")")
	return names
}

func (p *parser) parseDatabaseName() string {
	return p.options.NameCase.FoldName(p.parseLateCheckedIdentifier())
}

// parseOptionalName leaves Database empty if the name is not qualified, and does not fold it.
func (p *parser) parseOptionalName() Name {
	first := p.parseIdentifier()
	if p.Accept(".") {
		if first == "" || strings.HasSuffix(first, " ") {
			p.Fail(sqlerror.New(sqlerror.WrongDatabaseName, "Incorrect database name '%s'", first))
		}
		return Name{Database: first, Name: p.parseIdentifier()}
	}
	return Name{Name: first}
}

// parseName parses the name of an object of the statement's kind. That of a stored program keeps its case.
func (p *parser) parseName() Name {
	name := p.parseOptionalName()
	if name.Database == "" {
		name.Database = p.getDefaultDatabase()
	}
	folded := name.FoldCase(p.options.NameCase)
	if p.statement.Object.IsStoredProgram() {
		folded.Name = name.Name
	}
	return folded
}

func (p *parser) getDefaultDatabase() string {
	if p.options.Database == "" {
		p.Fail(sqlerror.New(sqlerror.NoDatabaseSelected, "No database selected"))
	}
	return p.options.NameCase.FoldName(p.options.Database)
}

func (p *parser) parseInteger() int { return parseSaturated(p.ExpectKind(lexer.Integer)) }

// parseSaturated saturates, so that the range checks of callers reject a huge number.
func parseSaturated(digits string) int {
	number, _ := strconv.ParseInt(digits, 10, 48)
	return int(number)
}

// parseText parses a string that is stored in the catalog, such as a comment.
func (p *parser) parseText() string {
	text := p.ExpectKind(lexer.String)
	if !utf8.ValidString(text) && !p.options.IsTrusted {
		p.Fail(sqlerror.New(sqlerror.CommentContainsInvalidString, "Comment contains an invalid utf8mb3 character string: %.32q", text))
	}
	return strings.ToValidUTF8(text, "?")
}

// parseRemainder returns the rest of the text without its final semicolons.
func (p *parser) parseRemainder() string {
	start, end := p.Cursor, p.Cursor
	for p.Token.Kind != lexer.End {
		if !p.Advance().Is(";") {
			end = p.Cursor
		}
	}
	text := end.GetTextSince(start)
	if text == "" {
		p.FailSyntax()
	}
	return text
}

// skipParentheses consumes an opening parenthesis and everything up to the one that closes it.
func (p *parser) skipParentheses() {
	p.Expect("(")
	for depth := 1; depth > 0 && p.Err() == nil; p.Advance() {
		switch {
		case p.IsAt("("):
			depth++
		case p.IsAt(")"):
			depth--
		case p.Token.Kind == lexer.End:
			p.FailSyntax()
		}
	}
}
