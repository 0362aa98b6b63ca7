package accounts

import (
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/transload/transload/internal/sqlerror"
	"github.com/transload/transload/internal/sqltoken"
)

const (
	maxUserLength = 32
	maxHostLength = 255
)

// Statement is a parsed account statement. It either changes accounts or shows them.
type Statement struct {
	text string
	// changesOwnPassword is the only kind of statement that an account with an expired password may run.
	changesOwnPassword bool
	apply              func(*editor) error
	show               func(*Set, *Access) (Listing, error)
}

// IsQuery reports whether the statement is a SHOW statement.
func (s *Statement) IsQuery() bool { return s.show != nil }

// ChangesOwnPassword reports whether the statement sets the password of the account given to Parse.
func (s *Statement) ChangesOwnPassword() bool { return s.changesOwnPassword }

// Session is the context in which a statement is parsed.
type Session struct {
	// Account is CURRENT_USER.
	Account  Name
	Database string
	Mode     sqltoken.Mode
}

// parser is a recursive-descent parser. After the first error it produces zero values and consumes nothing, so
// every loop ends. Its messages never quote the statement, which may hold a password.
type parser struct {
	sqltoken.Scanner
	session   Session
	statement *Statement
	err       error
}

var statementParsers = []struct {
	keywords []string
	parse    func(*parser)
}{
	{[]string{"CREATE", "USER"}, (*parser).parseCreateUser},
	{[]string{"CREATE", "ROLE"}, (*parser).parseCreateRole},
	{[]string{"ALTER", "USER"}, (*parser).parseAlterUser},
	{[]string{"DROP", "USER"}, func(p *parser) { p.parseDrop("DROP USER", CreateUser) }},
	{[]string{"DROP", "ROLE"}, func(p *parser) { p.parseDrop("DROP ROLE", CreateUser|DropRole) }},
	{[]string{"RENAME", "USER"}, (*parser).parseRenameUser},
	{[]string{"SET", "PASSWORD"}, (*parser).parseSetPassword},
	{[]string{"SET", "DEFAULT", "ROLE"}, (*parser).parseSetDefaultRole},
	{[]string{"SET", "ROLE"}, func(p *parser) { p.refuse("SET ROLE; use SET DEFAULT ROLE") }},
	{[]string{"GRANT"}, (*parser).parseGrant},
	{[]string{"REVOKE"}, (*parser).parseRevoke},
	{[]string{"FLUSH", "PRIVILEGES"}, (*parser).parseFlushPrivileges},
	{[]string{"SHOW", "GRANTS"}, (*parser).parseShowGrants},
	{[]string{"SHOW", "CREATE", "USER"}, (*parser).parseShowCreateUser},
}

// Parse parses the first statement of text and returns the text after it.
// The statement is nil, without an error, if it is not an account statement.
func Parse(session Session, text string) (statement *Statement, remainder string, err error) {
	scanner := sqltoken.NewScanner(text, session.Mode)
	for _, candidate := range statementParsers {
		if !scanner.AcceptWords(candidate.keywords...) {
			continue
		}
		p := &parser{Scanner: scanner, session: session, statement: &Statement{}}
		candidate.parse(p)
		p.statement.text = text[:p.Offset()]
		remainder, ok := p.AcceptEnd()
		if !ok {
			p.failSyntax("the end of the statement")
		}
		if p.err != nil {
			return nil, "", p.err
		}
		return p.statement, remainder, nil
	}
	return nil, "", nil
}

func (p *parser) fail(err error) {
	if p.err == nil {
		p.err = err
		p.Scanner = sqltoken.NewScanner("", p.session.Mode)
	}
}

func (p *parser) failSyntax(expected string) {
	p.fail(sqlerror.New(sqlerror.ParseError, "You have an error in your SQL syntax; expected %s at byte %d", expected, p.Peek().Offset))
}

func (p *parser) refuse(feature string) { p.fail(sqlerror.NewUnsupported("%s", feature)) }

func (p *parser) expectWords(words ...string) {
	if !p.AcceptWords(words...) {
		p.failSyntax(strings.Join(words, " "))
	}
}

func (p *parser) expectSymbol(symbol byte) {
	if !p.AcceptSymbol(symbol) {
		p.failSyntax("'" + string(symbol) + "'")
	}
}

// parseValue returns the value of the next token, which must be of one of the kinds.
func (p *parser) parseValue(description string, kinds ...sqltoken.Kind) string {
	for _, kind := range kinds {
		if p.Peek().Kind == kind {
			return string(p.session.Mode.AppendValue(nil, p.Next()))
		}
	}
	p.failSyntax(description)
	return ""
}

func (p *parser) parseIdentifier() string {
	return p.parseValue("an identifier", sqltoken.Word, sqltoken.QuotedIdentifier)
}

func (p *parser) parseIdentifierOrString() string {
	return p.parseValue("a name", sqltoken.Word, sqltoken.QuotedIdentifier, sqltoken.String)
}

func (p *parser) parseInteger() int {
	value, err := strconv.Atoi(p.parseValue("an integer", sqltoken.Integer))
	if err != nil {
		p.failSyntax("an integer")
	}
	return value
}

func (p *parser) parseName() Name {
	if start := p.Peek(); start.IsWord("CURRENT_USER") || start.IsWord("USER") && p.isFunctionCall() {
		p.Next()
		if p.AcceptSymbol('(') {
			p.expectSymbol(')')
		}
		return p.session.Account
	}
	name := Name{User: p.parseIdentifierOrString(), Host: "%"}
	if p.AcceptSymbol('@') {
		name.Host = strings.ToLower(p.parseHost())
	}
	if !utf8.ValidString(name.User+name.Host) || utf8.RuneCountInString(name.User) > maxUserLength || len(name.Host) > maxHostLength {
		p.fail(sqlerror.New(1470, "An account name must be UTF-8, with at most %d characters for the user and %d for the host", maxUserLength, maxHostLength))
	}
	return name
}

func (p *parser) isFunctionCall() bool {
	lookahead := p.Scanner
	lookahead.Next()
	return lookahead.AcceptSymbol('(')
}

// parseHost joins the adjacent tokens of an unquoted host such as 10.0.0.1.
func (p *parser) parseHost() string {
	if kind := p.Peek().Kind; kind == sqltoken.String || kind == sqltoken.QuotedIdentifier {
		return p.parseIdentifierOrString()
	}
	host, end := "", p.Peek().Offset
	for token := p.Peek(); token.Offset == end; token = p.Peek() {
		if token.Kind != sqltoken.Word && token.Kind != sqltoken.Integer && token.Kind != sqltoken.Decimal && !token.IsSymbol('.') {
			break
		}
		host, end = host+token.Text, p.Next().EndOffset()
	}
	if host == "" {
		p.failSyntax("a host")
	}
	return host
}

// parseList parses items separated by commas.
func parseList[T any](p *parser, parseItem func() T) []T {
	items := []T{parseItem()}
	for p.AcceptSymbol(',') {
		items = append(items, parseItem())
	}
	return items
}

func (p *parser) parseNames() []Name { return parseList(p, p.parseName) }
