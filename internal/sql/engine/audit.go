package engine

import (
	"log/slog"

	"github.com/transload/transload/internal/base/audit"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/lexer"
)

// auditSchemaChange records DDL where it runs, so that EXECUTE, stored programs and events are covered. It omits temporary tables.
func (s *Session) auditSchemaChange(statement *ast.DDL, err error) {
	log := s.engine.config.AuditLog
	// After a change of sql_mode since PREPARE, the text may not parse, and Redact would take a literal for identifiers.
	if log == nil || statement.IsTemporary || sqlerror.HasNumber(err, sqlerror.ParseError) {
		return
	}
	var errorNumber uint16
	if err != nil {
		errorNumber = ToSQLError(err).Number
	}
	log.Record(audit.SchemaChange, audit.Client{ConnectionID: s.options.ConnectionID, User: s.options.Client.User, Address: s.options.Client.Address}, errorNumber,
		slog.String("account", s.account.String()), slog.String("database", s.database),
		slog.String("statement", lexer.Redact(statement.Text, s.settings.SyntaxMode.Mode, audit.MaxStatementLength)))
}
