package server

import (
	"log/slog"
	"slices"

	"github.com/transload/transload/internal/base/audit"
	"github.com/transload/transload/internal/mysql/wire"
	"github.com/transload/transload/internal/sql/accounts"
)

// getErrorNumber returns the number that the client gets for err, or 0 for nil.
func getErrorNumber(err error) uint16 {
	if err == nil {
		return 0
	}
	return toSQLError(err).Number
}

func (s *session) getAuditedClient() audit.Client {
	return audit.Client{ConnectionID: s.process.ConnectionID, User: s.process.User, Address: s.process.Host}
}

func (c *connection) auditLogin(login wire.Login, err error) {
	c.server.config.AuditLog.Record(audit.Login, audit.Client{ConnectionID: c.id, User: login.User, Address: c.address.String()}, getErrorNumber(err),
		slog.Bool("tls", c.tls != nil))
}

func (s *session) auditAccountChange(statement *accounts.Statement, err error) {
	if log := s.server.config.AuditLog; log != nil {
		log.Record(audit.AccountChange, s.getAuditedClient(), getErrorNumber(err), slog.String("account", s.process.Account.String()),
			slog.String("statement", statement.Redact(audit.MaxStatementLength)), slog.Any("targets", statement.ListNames()))
	}
}

// auditCommand records the request for an admin operation, with the result of its authorization. The request itself may hold secrets.
func (s *session) auditCommand(operation string, err error) {
	const maxOperationLength = 64
	if err != nil || !slices.Contains(s.server.config.UnauditedAdminOperations, operation) {
		s.server.config.AuditLog.Record(audit.Command, s.getAuditedClient(), getErrorNumber(err), slog.String("account", s.process.Account.String()),
			slog.String("operation", operation[:min(len(operation), maxOperationLength)]))
	}
}
