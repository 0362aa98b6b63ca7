package accounts

import (
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/lexer"
)

const (
	maxUserLength = 32
	maxHostLength = 255
)

// Statement is a parsed account statement. It either changes accounts or shows them.
type Statement struct {
	text    string
	session Session
	// currentUserSpans holds the start and end of each CURRENT_USER in text.
	currentUserSpans [][2]int
	// names has the accounts and roles in text.
	names []Name
	// changesOwnPassword is the only kind of statement that an account with an expired password may run.
	changesOwnPassword bool
	apply              func(*editor) error
	show               func(*Set, *Access) (Listing, error)
	// selectRoles is set for SET ROLE.
	selectRoles func(*Account) ([]Name, error)
}

// IsQuery reports whether the statement changes no account: it is for Set.Show or Set.SelectRoles.
func (s *Statement) IsQuery() bool { return s.show != nil || s.SetsRoles() }

// Redact returns the text without literals, which may be passwords or their hashes, cut after maxLength bytes.
func (s *Statement) Redact(maxLength int) string {
	return lexer.Redact(s.text, s.session.Mode, maxLength)
}

// ListNames returns the accounts and roles that the statement names, in its order.
func (s *Statement) ListNames() []string {
	names := make([]string, len(s.names))
	for i, name := range s.names {
		names[i] = name.String()
	}
	return names
}

// ChangesOwnPassword reports whether the statement sets the password of the account given to Parse.
func (s *Statement) ChangesOwnPassword() bool { return s.changesOwnPassword }

// Session is the context in which a statement is parsed.
type Session struct {
	// Account is CURRENT_USER.
	Account  Name
	Database string
	Mode     lexer.Mode
	NameCase catalog.NameCase
	// Roles is the result of SET ROLE, or nil.
	Roles *[]Name
	// Time is the time of a password change, in UTC. It is zero if unknown.
	Time             time.Time
	PasswordDefaults PasswordDefaults
	// IsMySQL57 marks a statement of such a source, where REVOKE ALL ON *.* covers only the global level.
	IsMySQL57 bool
	// isReplay marks a statement that this cluster has committed. Release 96ea947 may have logged a GRANT after the DROP of its object.
	isReplay bool
	// includesLocal applies a replicated statement to local accounts too.
	includesLocal bool
}

// parser reports syntax errors without quoting the statement, which may hold a password.
type parser struct {
	lexer.Cursor
	session   Session
	statement *Statement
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
	{[]string{"SET", "ROLE"}, (*parser).parseSetRole},
	{[]string{"GRANT"}, (*parser).parseGrant},
	{[]string{"REVOKE"}, (*parser).parseRevoke},
	{[]string{"FLUSH", "PRIVILEGES"}, func(p *parser) {
		p.parseFlush("FLUSH_PRIVILEGES", (*Account).resetHourlyCounts, (*Account).resetFailedLogins)
	}},
	{[]string{"FLUSH", "USER_RESOURCES"}, func(p *parser) { p.parseFlush("FLUSH_USER_RESOURCES", (*Account).resetHourlyCounts) }},
	{[]string{"SHOW", "GRANTS"}, (*parser).parseShowGrants},
	{[]string{"SHOW", "CREATE", "USER"}, (*parser).parseShowCreateUser},
}

// Parse parses the first statement of text and returns the text after it.
// The statement is nil, without an error, if it is not an account statement.
func Parse(session Session, text string) (statement *Statement, remainder string, err error) {
	cursor := lexer.NewCursor(text, session.Mode)
	for _, candidate := range statementParsers {
		if !cursor.Accept(candidate.keywords...) {
			continue
		}
		p := &parser{Cursor: cursor, session: session, statement: &Statement{session: session}}
		candidate.parse(p)
		// The logged text ends at the last token and has rewritten clauses, so it could keep only one mark of a version comment.
		p.statement.text = lexer.BlankComments(text[:p.Previous.EndOffset()], session.Mode)
		remainder, ok := p.GetRemainder()
		if !ok {
			p.FailSyntax()
		}
		if sqlerror.HasNumber(p.Err(), sqlerror.ParseError) {
			return nil, "", sqlerror.New(sqlerror.ParseError, "You have an error in the syntax of %s", strings.Join(candidate.keywords, " "))
		} else if p.Err() != nil {
			return nil, "", p.Err()
		}
		return p.statement, remainder, nil
	}
	return nil, "", nil
}

func (p *parser) reject(feature string) { p.Fail(sqlerror.NewUnsupported("%s", feature)) }

func (p *parser) parseIdentifier() string {
	return p.ExpectKind(lexer.Word, lexer.QuotedIdentifier)
}

func (p *parser) parseIdentifierOrString() string {
	return p.ExpectKind(lexer.Word, lexer.QuotedIdentifier, lexer.String)
}

func (p *parser) parseInteger() int {
	value, err := strconv.Atoi(p.ExpectKind(lexer.Integer))
	if err != nil {
		p.FailSyntax()
	}
	return value
}

func (p *parser) parseName() Name {
	if start := p.Token; start.Is("CURRENT_USER") || start.Is("USER") && p.Peek().Is("(") {
		p.Advance()
		if p.Accept("(") {
			p.Expect(")")
		}
		p.statement.currentUserSpans = append(p.statement.currentUserSpans, [2]int{start.Offset, p.Previous.EndOffset()})
		p.statement.names = append(p.statement.names, p.session.Account)
		return p.session.Account
	}
	name := Name{User: p.parseIdentifierOrString(), Host: "%"}
	if p.Accept("@") {
		name.Host = strings.ToLower(p.parseHost())
	}
	if !utf8.ValidString(name.User+name.Host) || utf8.RuneCountInString(name.User) > maxUserLength || len(name.Host) > maxHostLength {
		p.Fail(sqlerror.New(sqlerror.WrongStringLength, "An account name must be UTF-8, with at most %d characters for the user and %d for the host", maxUserLength, maxHostLength))
	}
	p.statement.names = append(p.statement.names, name)
	return name
}

// parseHost joins the adjacent tokens of an unquoted host such as 10.0.0.1.
func (p *parser) parseHost() string {
	if kind := p.Token.Kind; kind == lexer.String || kind == lexer.QuotedIdentifier {
		return p.parseIdentifierOrString()
	}
	host, end := "", p.Token.Offset
	for token := p.Token; token.Offset == end; token = p.Token {
		if token.Kind != lexer.Word && token.Kind != lexer.Integer && token.Kind != lexer.Decimal && !token.Is(".") {
			break
		}
		host, end = host+token.Text, p.Advance().EndOffset()
	}
	if host == "" {
		p.FailSyntax()
	}
	return host
}

func (p *parser) parseNames() []Name { return lexer.ParseList(&p.Cursor, p.parseName) }
