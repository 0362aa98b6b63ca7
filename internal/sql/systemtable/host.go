// Package systemtable computes the rows of information_schema, performance_schema and mysql, and has the queries behind SHOW.
package systemtable

import (
	"context"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/planner"
	"github.com/transload/transload/internal/sql/program"
	"github.com/transload/transload/internal/store/statemachine"
)

// Session is implemented by the expression.State.Session of a query that reads a system table.
type Session interface {
	BeginSystemTableRead() Environment
}

// Environment is what one read of a system table sees of its session and node.
type Environment struct {
	Host
	// ShownName restricts the rows to the database or table of the running SHOW statement. It is zero for other statements.
	ShownName ast.Name
	// State is the newest applied state.
	State      *statemachine.State
	Statistics *planner.Statistics
	StartTime  time.Time
	// TLSVersion and TLSCipher are empty for a connection without TLS.
	TLSVersion, TLSCipher string
	// Monitor and ListProcesses may be nil.
	Monitor       Monitor
	ListProcesses func(context.Context) []Process
}

// Host has the operations of the reading session.
type Host interface {
	GetCatalog(ctx *expression.Context) (*catalog.Catalog, error)
	GetNameCase() catalog.NameCase
	// GetAccess returns nil if the engine has no accounts. ListAccounts returns the accounts from which it was last computed.
	GetAccess() (*accounts.Access, error)
	ListAccounts() []*accounts.Account
	// RefreshAccounts precedes GetAccess for a table that needs no catalog.
	RefreshAccounts(ctx *expression.Context) error
	FindTemporaryTable(database, name string) *catalog.Table
	HasInitializedCounter(table *catalog.Table) bool
	GetNextAutoIncrement(table *catalog.Table) (uint64, error)
	GetProgram(schema *catalog.Catalog, object *catalog.Object) (*program.Program, error)
	DefineViewColumns(ctx *expression.Context, view *catalog.Object) ([]catalog.Column, error)
	FormatViewDefinition(schema *catalog.Catalog, view *catalog.Object) string
	ReadVariable(ctx *expression.Context, name string, isGlobal bool) (any, error)
	// ListUserVariables returns the session's own rows of user_variables_by_thread.
	ListUserVariables(ctx *expression.Context) ([]expression.Row, error)
}

// source is an Environment with the filter of one read.
type source struct {
	Environment
	// listed restricts the rows to the database or table of a SHOW statement or a filter. Only the former sees temporary tables.
	listed            ast.Name
	listsStoredTables bool
	// acceptsName is plan.SystemRequest.AcceptsName.
	acceptsName func(database, table string) bool
}
