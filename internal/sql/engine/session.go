package engine

import (
	"context"
	"io"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/ddlexec"
	"github.com/transload/transload/internal/sql/executor"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/program"
	"github.com/transload/transload/internal/sql/replicarules"
	"github.com/transload/transload/internal/sql/sessionvar"
	"github.com/transload/transload/internal/sql/systemtable"
	"github.com/transload/transload/internal/txn"
)

// Client describes the peer of a session.
type Client struct {
	// User is the login name.
	User, Address string
	Capabilities  uint32
}

// SessionOptions describe the connection of a session.
type SessionOptions struct {
	ConnectionID uint32
	Account      accounts.Name
	// Client holds the login name, the client's address and its capability flags.
	Client Client
	// TLSVersion and TLSCipher are empty for a connection without TLS.
	TLSVersion, TLSCipher string
	// ListProcesses returns the processes that the session may see. May be nil.
	ListProcesses func(context.Context) []systemtable.Process
	// AdmitLeaderWork precedes a query whose stored functions may write or lock, and may delay it. May be nil.
	AdmitLeaderWork func(context.Context) error
	// RecordCompletion precedes the commit of an autocommit write outside stored programs. May be nil.
	RecordCompletion func(Completion)
	// RefreshAccounts makes the node's accounts current, for a statement whose data needs no quorum. May be nil.
	RefreshAccounts func(context.Context) error
	// ClientLifetime ends if the client has disconnected while its request runs on. May be nil.
	ClientLifetime context.Context
	// Monitor may be nil.
	Monitor systemtable.Monitor
	// OpenLocalFile requests the client's file for LOAD DATA LOCAL. May be nil.
	OpenLocalFile func(name string) (io.ReadCloser, error)
}

// Session is the state of one connection. It is not safe for concurrent use.
type Session struct {
	engine  *Engine
	options SessionOptions
	// runningSchedule is set in the session of an event.
	runningSchedule *catalog.Schedule

	database string
	// account is the connection's, or the definer's while a stored program runs.
	account accounts.Name
	// roles are those of the login or of SET ROLE. Nil stands for the default roles of an account that the node did not know then.
	roles     *[]accounts.Name
	variables sessionvar.System
	// settings are derived from variables by refreshSettings.
	settings      sessionvar.Settings
	userVariables sessionvar.User
	variableTypes variableTypes
	// isInternalStatement is true during RunInternalStatement.
	isInternalStatement bool
	undo                sessionUndo
	prepared            map[string]*Statement
	counters            Counters
	diagnostics         program.Diagnostics
	stateVersion        uint64
	// reported is nil without session tracking.
	reported    *reportedState
	events      trackedEvents
	unconfirmed *unconfirmedDefaults
	// hasCompletedEffects is true once a part of the client's statement, such as one value of SET, has written or assigned for good.
	hasCompletedEffects bool
	// hasRefreshedAccounts is true once refreshAccounts has succeeded within RunClientStatement. The statements of a procedure share it.
	hasRefreshedAccounts bool
	// hasEndedTransaction is the result of HasEndedTransaction.
	hasEndedTransaction bool
	// hasCommitted is true once the client's statement has committed a change.
	hasCommitted bool
	// executionTimer enforces max_execution_time on the client's statement. It may be nil.
	executionTimer *time.Timer
	// sleepDeadline is when executionTimer expires, if that ends a SLEEP without failing the statement. Otherwise it is zero.
	sleepDeadline time.Time
	// clockOffset is zero except during PredictUpdate.
	clockOffset time.Duration

	locks        *txn.Session
	lockedTables ddlexec.LockedTables
	transactionState

	values expression.State
	scans  executor.State
	strict strictState
	// usesCatalog is set when the catalog is read, and so tells whether a new plan depends on it.
	usesCatalog bool
	// compiled caches what is compiled from one catalog.
	compiled compiledObjects
	// running lists the stored programs that are executing, and usedTables the tables of the running statements.
	running    []*catalog.Object
	usedTables []*catalog.Table
	privileges privileges
	output     rowBuffer
	// hasResultSetFailed is true if the error of the running CALL interrupted its last result set.
	hasResultSetFailed bool
	// listed restricts the system tables to the database or table of the running SHOW statement.
	listed ast.Name
	// isViewDefinition is set in the session of a definitionBinder for a view.
	isViewDefinition bool
}

// NewSession returns a session that must be closed.
func (e *Engine) NewSession(options SessionOptions) *Session {
	s := &Session{engine: e, options: options, account: options.Account, userVariables: sessionvar.NewUser(&e.userVariableMemory, e.memory.Limit), prepared: map[string]*Statement{}}
	s.locks = e.config.Transactions.NewSession(uint64(options.ConnectionID))
	s.locks.ReadsDifferingTables = options.Account.User == accounts.Root.User
	s.locks.ReplicaRules = replicarules.New(replicaHost{s}, &s.values.Settings)
	s.values.Memory.Pool, s.values.ReportWarning = &e.memory, s.reportWarning
	s.values.CheckMemory, s.values.Session = s.values.Memory.Check, s
	s.values.CountInsertedRows = func(tableID uint32) int { return s.transaction.EstimateInsertedRows(tableID) }
	s.roles = e.listInitialRoles(s.account)
	s.resetVariables()
	s.refreshSettings()
	return s
}

// Close rolls back the open transaction and releases all locks.
func (s *Session) Close() {
	s.rollback()
	s.locks.Close()
	s.userVariables.Close()
	for name := range s.prepared {
		s.removePrepared(name)
	}
}

// NewContext returns the context of one statement, and sets its time.
func (s *Session) NewContext(ctx context.Context) *expression.Context {
	if s.values.Now, s.values.RowNumber = s.settings.FixedTime, 1; s.values.Now.IsZero() {
		s.values.Now = time.Now().Add(s.clockOffset).Truncate(time.Microsecond)
	}
	return &expression.Context{Context: ctx, State: &s.values}
}

func getSession(ctx *expression.Context) *Session { return ctx.Session.(*Session) }

// AccessState implements executor.Session.
func (s *Session) AccessState() *executor.State { return &s.scans }

// GetCurrentDatabase returns the default database, or "".
func (s *Session) GetCurrentDatabase() string { return s.database }

// SetCurrentDatabase sets the default database without checking it.
func (s *Session) SetCurrentDatabase(name string) {
	s.database = name
	s.variables.ResetDatabaseVariables()
	s.stateVersion++
}

// SQLMode returns sql_mode.
func (s *Session) SQLMode() string { return s.settings.SQLMode }

// ClientCharacterSet returns character_set_client.
func (s *Session) ClientCharacterSet() string { return s.settings.ClientCharacterSet }

// GetLockSession returns the owner of the session's transactions and locks.
func (s *Session) GetLockSession() *txn.Session { return s.locks }
