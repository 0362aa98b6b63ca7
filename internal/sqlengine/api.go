// Package sqlengine executes MySQL statements on the transaction layer. go-mysql-server parses, plans and evaluates
// queries; this package owns sessions, transactions, table access, writes, DDL routing and MySQL's error numbers.
package sqlengine

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/vitess/go/sqltypes"
	querypb "github.com/dolthub/vitess/go/vt/proto/query"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/transload/transload/internal/accounts"
	"github.com/transload/transload/internal/commit"
	"github.com/transload/transload/internal/gtid"
	"github.com/transload/transload/internal/txn"
)

// ServerVersion is the version in the handshake and in @@version.
const ServerVersion = "8.4.0-Transload"

var errNotImplemented = errors.New("sqlengine: not implemented yet")

// Config holds the dependencies of an Engine. Pipeline, Transactions and PurgedGTIDSet follow when their packages exist.
type Config struct {
	Pipeline     *commit.Pipeline
	Transactions *txn.Manager
	// Accounts is nil to allow every statement.
	Accounts        *accounts.Registry
	PurgedGTIDSet   func() gtid.Set
	BinlogRetention time.Duration
	// MemoryLimit bounds the bytes that all running statements buffer. Zero selects 1 GiB.
	MemoryLimit int64
	Logger      *slog.Logger
}

// Engine is shared by all sessions of a node.
type Engine struct{}

// New returns an engine.
func New(Config) *Engine { return &Engine{} }

// Catalog returns go-mysql-server's catalog. Its MySQLDb holds the accounts whose privileges every statement is checked against.
func (e *Engine) Catalog() *analyzer.Catalog { return nil }

// SessionOptions describe the connection of a session.
type SessionOptions struct {
	ConnectionID uint32
	Account      accounts.Name
	// Client holds the account's user and host, and the capability flags (CLIENT_FOUND_ROWS).
	Client sql.Client
	// Processes serves SHOW PROCESSLIST and information_schema.processlist. The engine only calls Processes on it. May be nil.
	Processes sql.ProcessList
	// OpenLocalFile requests the client's file for LOAD DATA LOCAL. May be nil.
	OpenLocalFile func(name string) (io.ReadCloser, error)
}

// Session is the state of one connection. It is not safe for concurrent use.
type Session struct{ *sql.BaseSession }

// NewSession returns a session that must be closed.
func (e *Engine) NewSession(SessionOptions) *Session { return &Session{} }

// Statement is one parsed statement. It is immutable and can be executed repeatedly.
type Statement struct {
	Text string
	// AST is nil for statements that the engine recognizes without go-mysql-server's parser, DDL among them.
	AST            sqlparser.Statement
	ParameterCount int
}

// Parse parses the first statement of text and returns the remaining text, which is empty after the last statement.
func (s *Session) Parse(text string) (statement *Statement, remainder string, err error) {
	return nil, "", errNotImplemented
}

// Describe returns the result columns of a statement for COM_STMT_PREPARE, or nil if it has no result set.
func (s *Session) Describe(ctx context.Context, statement *Statement) ([]*querypb.Field, error) {
	return nil, errNotImplemented
}

// Execute runs a statement to its end, including the commit under autocommit. Every error is a *mysql.SQLError with
// MySQL's number and SQLSTATE, or the writer's own error. It recovers panics. Cancelling ctx gives error 1317.
func (s *Session) Execute(ctx context.Context, statement *Statement, parameters []sqltypes.Value, writer ResultWriter) (Result, error) {
	return Result{}, errNotImplemented
}

// NeedsLeader reports whether the statement must run on the leader: it writes, locks, or starts a transaction that is not READ ONLY.
func (s *Session) NeedsLeader(statement *Statement) bool { return true }

// InTransaction is SERVER_STATUS_IN_TRANS.
func (s *Session) InTransaction() bool { return false }

// Autocommit is SERVER_STATUS_AUTOCOMMIT.
func (s *Session) Autocommit() bool { return true }

// IsPinned reports whether the session holds state that ExportState cannot carry: a transaction or any lock.
func (s *Session) IsPinned() bool { return false }

// StateVersion changes whenever the result of ExportState may have changed.
func (s *Session) StateVersion() uint64 { return 0 }

// ExportState encodes the current database, changed system variables, user variables, LAST_INSERT_ID, ROW_COUNT and warnings.
func (s *Session) ExportState() ([]byte, error) { return nil, errNotImplemented }

// ImportState replaces the session's state with the result of ExportState on another node.
func (s *Session) ImportState(state []byte) error { return errNotImplemented }

// SelectDatabase is COM_INIT_DB.
func (s *Session) SelectDatabase(ctx context.Context, name string) error { return errNotImplemented }

// NewContext returns a go-mysql-server context for this session, for privilege checks outside the engine.
func (s *Session) NewContext(ctx context.Context) *sql.Context { return nil }

// Close rolls back the open transaction and releases all locks.
func (s *Session) Close() {}

// HoldsLocks reports whether the session holds a lock that outlives its transactions.
func (s *Session) HoldsLocks() bool { return false }

// ImplicitCommit commits the open transaction, as account statements do before they run.
func (s *Session) ImplicitCommit(ctx context.Context) error { return errNotImplemented }

// SQLMode returns the session's sql_mode.
func (s *Session) SQLMode() string { return "" }

// ClientCharacterSet returns character_set_client.
func (s *Session) ClientCharacterSet() string { return "utf8mb4" }

// MayCommit reports whether the statement can commit the open transaction.
func (s *Statement) MayCommit() bool { return true }

// Close releases the engine's resources.
func (e *Engine) Close() {}

// SettingRecordPrefix, followed by a lowercase variable name, names the record of a replicated global setting.
const SettingRecordPrefix = "setting/"
