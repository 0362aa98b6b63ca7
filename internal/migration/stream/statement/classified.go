package statement

import (
	"fmt"
	"slices"
	"time"

	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/lexer"
)

// MaxTextLength bounds the text of a statement in a message.
const MaxTextLength = 200

// Classified is the statement of a transaction after convertStatement.
type Classified struct {
	*binlog.Statement
	// session has the statement's settings, except for its time zone.
	Session        ddl.Session
	Classification ddl.Classification
	Mode           lexer.Mode
	// ParseError is set if the statement starts as DDL and is not valid.
	ParseError error
	// CommitTime is that of the statement's transaction.
	CommitTime time.Time
}

// IsDDL reports whether s is valid DDL.
func (s *Classified) IsDDL() bool {
	return s.ParseError == nil && s.Classification.Action != ddl.ActionNone
}

// WrapError adds the text of s, without its literals, to cause.
func (s *Classified) WrapError(cause error) error {
	return fmt.Errorf("statement %q: %w", lexer.Redact(s.SQL, s.Mode, MaxTextLength), cause)
}

// inertStatements are the first words of the logged statements that change neither rows nor definitions.
var inertStatements = [][]string{
	{"FLUSH"}, {"ANALYZE"}, {"REPAIR"}, {"ALTER", "INSTANCE"},
	{"CREATE", "TABLESPACE"}, {"ALTER", "TABLESPACE"}, {"DROP", "TABLESPACE"},
	{"CREATE", "UNDO", "TABLESPACE"}, {"ALTER", "UNDO", "TABLESPACE"}, {"DROP", "UNDO", "TABLESPACE"},
}

// IsInert reports whether statement is one of inertStatements, drops a temporary table,
// or can only concern a loadable function. That has no parameter list and no database.
func IsInert(statement *binlog.Statement, mode lexer.Mode) bool {
	cursor := lexer.NewCursor(statement.SQL, mode)
	switch {
	case statement.IsTemporaryTableDrop():
		return true
	case cursor.Accept("CREATE", "FUNCTION") || cursor.Accept("CREATE", "AGGREGATE", "FUNCTION"):
		cursor.Accept("IF", "NOT", "EXISTS")
		return cursor.Peek().Is("RETURNS")
	case cursor.Accept("DROP", "FUNCTION"):
		cursor.Accept("IF", "EXISTS")
		return statement.Database == "" && !cursor.Peek().Is(".")
	default:
		return slices.ContainsFunc(inertStatements, func(words []string) bool { return cursor.Accept(words...) })
	}
}
