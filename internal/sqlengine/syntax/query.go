package syntax

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/transload/transload/internal/sqlerror"
)

// ShareLockMarker is the table name that marks a shared lock. The parser lacks FOR SHARE, so it receives
// FOR UPDATE OF with this name first.
const ShareLockMarker = "!share"

const maxParameters = 65535

var (
	timeoutHintPattern = regexp.MustCompile(`(?is)^/\*\+.*\bMAX_EXECUTION_TIME\s*\(\s*(\d{1,9})\s*\)`)

	namedLockFunctions = []string{"get_lock", "release_lock", "release_all_locks", "is_used_lock", "is_free_lock"}
)

// Query is a statement, or a single expression in the form SELECT expression, that go-mysql-server plans.
type Query struct {
	command
	// Text is the input of go-mysql-server's parser.
	Text string
	Mode Mode
	// FirstParameter is the index of the query's first placeholder within the enclosing statement.
	FirstParameter, ParameterCount int
	// Into lists the targets of SELECT ... INTO. DiscardsRows is set for DO.
	Into         []Variable
	DiscardsRows bool
	// Writes is true for DML. Locks is true for a locking read or a call of a named-lock function.
	Writes, Locks bool
	// IsExpression is true if the rows go to a variable or condition instead of a client.
	IsExpression bool
	// These are true if the text has FROM, @@warning_count or @@error_count, and LAST_INSERT_ID(expression).
	HasFromClause, ReadsDiagnostics, SetsInsertID bool
	// Timeout comes from the hint MAX_EXECUTION_TIME.
	Timeout time.Duration

	tree sqlparser.Statement
}

// TakeTree returns a syntax tree that the caller may modify, as go-mysql-server's binder does.
// It must not be called concurrently.
func (q *Query) TakeTree() (sqlparser.Statement, error) {
	if tree := q.tree; tree != nil {
		q.tree = nil
		return tree, nil
	}
	return q.parseWithRepairs()
}

// ParseQuery parses text that holds exactly one query.
func ParseQuery(text string, mode Mode) (*Query, error) {
	c := newCursor(text, mode)
	query := c.parseQuery()
	if c.accept(";"); c.token.Kind != TokenEnd {
		c.failSyntax()
	}
	return query, c.err
}

// parseQuery translates the clauses that go-mysql-server's parser lacks, and checks the result with it.
func (c *cursor) parseQuery() *Query {
	query := &Query{Mode: c.lexer.mode, FirstParameter: c.parameterCount}
	isSelect := c.isAtAny("select", "with", "(", "table")
	text := textEditor{source: c.lexer.text, offset: c.token.Offset}
	if c.token.InVersionComment {
		text.result.WriteString("/*! ")
	}
	if query.DiscardsRows = c.accept("do"); query.DiscardsRows {
		text.replace(c.previous, c.previous, "SELECT")
	}
	var markers markerWriter
	for !c.isAtStatementEnd() {
		previous := c.previous
		first := c.advance()
		switch markers.visit(c, &text, previous, first); {
		case first.Kind == TokenString && c.lexer.mode.NoBackslashEscapes:
			text.replace(first, first, strings.ReplaceAll(first.Text, `\`, `\\`))
		case first.Is("?"):
			query.ParameterCount++
		case first.Is("."), first.Is("@"):
			if c.token.Kind == TokenWord && c.token.Offset == first.End() {
				query.ReadsDiagnostics = query.ReadsDiagnostics || c.isAtAny("warning_count", "error_count")
				c.advance()
			}
		case first.Is(":") && !c.token.Is("="):
			c.failSyntax()
		case first.Kind != TokenWord:
		case first.Is("from"), first.Is("table"):
			query.HasFromClause = true
		case first.Is("last_insert_id") && c.token.Is("(") && !c.peek().Is(")"):
			query.SetsInsertID = true
		case first.Is("for") && c.accept("share"):
			clause := "FOR UPDATE OF `" + ShareLockMarker + "`"
			if c.accept("of") {
				clause += ","
			}
			text.replace(first, c.previous, clause)
			query.Locks = true
		case first.Is("for") && c.token.Is("update"), first.Is("lock"), c.token.Is("(") && slices.ContainsFunc(namedLockFunctions, first.Is):
			query.Locks = true
		case isSelect && first.Is("into"):
			if c.isAtAny("outfile", "dumpfile") {
				c.fail(sqlerror.New(sqlerror.OptionPrevents,
					"The MySQL server is running with the --secure-file-priv option so it cannot execute this statement"))
			}
			query.Into = parseList(c, func() Variable { return c.parseVariable(ScopeBare) })
			text.replace(first, c.previous, "")
		}
	}
	if c.err != nil {
		return nil
	}
	query.Text = text.finish(c.previous)
	c.checkQuery(query)
	return query
}

func (c *cursor) checkQuery(query *Query) {
	if c.parameterCount += query.ParameterCount; c.parameterCount > maxParameters {
		c.fail(sqlerror.New(1390, "Prepared statement contains too many placeholders"))
		return
	}
	err := checkNesting(query.Text, Mode{ANSIQuotes: query.Mode.ANSIQuotes})
	if err == nil {
		query.tree, err = query.TakeTree()
	}
	if err != nil {
		c.fail(err)
	}
	switch tree := query.tree.(type) {
	case *sqlparser.Select:
		if len(tree.Comments) > 0 {
			if match := timeoutHintPattern.FindSubmatch(tree.Comments[0]); match != nil {
				milliseconds, _ := strconv.Atoi(string(match[1]))
				query.Timeout = time.Duration(milliseconds) * time.Millisecond
			}
		}
	case *sqlparser.Insert, *sqlparser.Update, *sqlparser.Delete, *sqlparser.Load:
		query.Writes = true
	}
}

func (c *cursor) parseExpressionText(text string) *Query {
	if c.err != nil {
		return nil
	}
	inner := newCursor("SELECT "+text, c.lexer.mode)
	inner.parameterCount = c.parameterCount
	query := inner.parseQuery()
	if c.parameterCount = inner.parameterCount; inner.err != nil {
		c.fail(inner.err)
		return nil
	}
	query.IsExpression = true
	if tree, ok := query.tree.(*sqlparser.Select); !ok || len(tree.SelectExprs) != 1 || tree.From != nil {
		c.fail(newSyntaxError(text, 1))
	}
	return query
}

// HasWildcard reports whether a select list in text has * or table.*.
func HasWildcard(text string, mode Mode) bool {
	for c := newCursor(text, mode); c.token.Kind != TokenEnd; c.advance() {
		if c.token.Is("*") && (c.peek().Is(",") || c.peek().Is("from")) {
			return true
		}
	}
	return false
}

// textEditor copies source from left to right, replacing runs of tokens.
type textEditor struct {
	source string
	offset int
	result strings.Builder
}

func (e *textEditor) replace(first, last Token, replacement string) {
	e.result.WriteString(e.source[e.offset:first.Offset])
	e.result.WriteString(replacement)
	e.offset = last.End()
}

func (e *textEditor) finish(last Token) string {
	rest := e.source[e.offset:max(last.End(), e.offset)]
	if last.InVersionComment {
		rest += " */"
	}
	return e.result.String() + rest
}
