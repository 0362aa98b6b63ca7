// Package audit records who logged in, and who changed the accounts, the schema or the cluster.
package audit

import (
	"context"
	"log/slog"
)

// Event is the kind of a record.
type Event string

// The events.
const (
	Login         Event = "login"
	AccountChange Event = "account change"
	SchemaChange  Event = "schema change"
	Command       Event = "operator command"
)

// MaxStatementLength bounds the text of a statement in a record.
const MaxStatementLength = 16 << 10

// maxUserLength bounds the login name, which a client chooses before it has authenticated.
const maxUserLength = 128

// Client identifies the connection that caused an event.
type Client struct {
	ConnectionID uint32
	// User is the login name.
	User, Address string
}

// Log writes each record before Record returns. A nil Log writes nothing.
type Log struct{ logger *slog.Logger }

// New returns a Log that writes to logger.
func New(logger *slog.Logger) *Log { return &Log{logger} }

// Record writes one event. errorNumber is 0 for a success. details must hold no secret.
func (l *Log) Record(event Event, client Client, errorNumber uint16, details ...slog.Attr) {
	if l != nil {
		l.logger.LogAttrs(context.Background(), slog.LevelInfo, string(event), append([]slog.Attr{
			slog.Any("connection_id", client.ConnectionID), slog.String("user", client.User[:min(len(client.User), maxUserLength)]),
			slog.String("address", client.Address), slog.Any("error_number", errorNumber),
		}, details...)...)
	}
}
