// Package ddlexec executes a client's DDL statement: its implicit commit, privileges, table locks and temporary tables.
// Package ddl plans the change, and package schemachange commits it.
package ddlexec

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/schemachange"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/txn"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// Host is the part of a session that DDL needs: its transaction, its privileges and its queries.
type Host interface {
	InTransaction() bool
	// IsReadOnly reports the access mode of the open transaction, or else of the next one.
	IsReadOnly() bool
	ImplicitCommit(ctx context.Context) error
	// ReleaseTableLocks ends LOCK TABLES.
	ReleaseTableLocks()
	GetCurrentDatabase() string
	SetCurrentDatabase(name string)

	// GetAccess returns nil if every statement is allowed. GetAccounts returns the accounts that its last result derives from.
	GetAccess() (*accounts.Access, error)
	GetAccounts() *accounts.Set

	// ReadCatalog and FindDatabase do not start a transaction.
	ReadCatalog(ctx *expression.Context) (*catalog.Catalog, error)
	FindDatabase(ctx *expression.Context, name string) (*catalog.Database, error)
	// GetSourceLimits returns nil unless the old source repeats the cluster's DDL.
	GetSourceLimits() (*ddl.SourceLimits, error)

	// The Validate methods bind the expressions and queries of the definitions that a statement adds to current.
	ValidateProgram(ctx *expression.Context, definition *ast.Program) error
	ValidateTables(ctx *expression.Context, current *catalog.Catalog, result *ddl.Result) error
	ValidateViews(ctx *expression.Context, current *catalog.Catalog, change *catalog.Change) error
	// ValidateQuery returns the errors of the query in text that need no catalog.
	ValidateQuery(ctx *expression.Context, text string) error
	// NewScheduleEvaluator returns ddl.Session.Evaluate.
	NewScheduleEvaluator(ctx *expression.Context) func(string) (sqlvalue.Value, error)
	// DefineSelectColumns returns the columns that a table gets from the query of statement.
	DefineSelectColumns(ctx *expression.Context, statement *ddl.Classification) ([]catalog.Column, error)
	// InsertSelectedRows fills a new table. submit commits a stored table together with its rows, and is nil for a temporary one.
	InsertSelectedRows(ctx *expression.Context, table *catalog.Table, columns []catalog.Column, query string, submit commit.SubmitFunc) (rowCount uint64, err error)
	// ExecuteText runs a statement that the Executor has composed.
	ExecuteText(ctx *expression.Context, text string) error

	// RecordCommit follows the commit of a change, and RecordTemporaryChange a change of the temporary tables.
	RecordCommit()
	RecordTemporaryChange()
	// RecordOpenedTable follows a statement for which MySQL opens the table.
	RecordOpenedTable(database, name string)
}

// Executor executes one statement of a session.
type Executor struct {
	Host         Host
	Pipeline     *commit.Pipeline
	Transactions *txn.Manager
	Evaluator    schemachange.Evaluator
	// CheckSourceSyntax rejects DDL that the old source rejects. It may be nil.
	CheckSourceSyntax func(ctx context.Context, state *statemachine.State, dryRun ddl.DryRun) error

	ConnectionID uint32
	Account      accounts.Name
	Locks        *txn.Session
	// LockedTables changes when a statement renames or drops a locked table.
	LockedTables *LockedTables
	// UsedTables are those of the statements that have called the stored program with this one.
	UsedTables []*catalog.Table

	// The remaining fields are session variables.
	SQLMode                             string
	MySQLVersion                        int
	RowLockTimeout, MetadataLockTimeout time.Duration
	RequiresPrimaryKey                  bool
}

func (e *Executor) getAppliedCatalog() *catalog.Catalog { return e.Pipeline.Machine().State().Catalog }

// Classify is ddl.Classify with an error for a statement of an unsupported kind.
func Classify(session ddl.Session, text string) (ddl.Classification, error) {
	classification, err := ddl.Classify(session, text)
	if err == nil && classification.Action == ddl.ActionNone {
		err = sqlerror.NewUnsupported("%.24s", text)
	}
	return classification, err
}

// ErrSelectChanged is the error of Host.InsertSelectedRows if DDL has changed a table, view or function of the query since
// Host.DefineSelectColumns.
var ErrSelectChanged = sqlerror.New(sqlerror.TableDefinitionStale, "Table definition has changed, please retry the statement")

// maxSelectAttemptCount bounds the attempts of CREATE TABLE ... SELECT.
const maxSelectAttemptCount = 10

// Execute runs statement under the settings of session.
func (e *Executor) Execute(ctx *expression.Context, session ddl.Session, statement *ast.DDL) (affectedRows uint64, err error) {
	for range maxSelectAttemptCount {
		if affectedRows, err = e.runAttempt(ctx, session, statement); !errors.Is(err, ErrSelectChanged) {
			break
		}
	}
	return affectedRows, err
}

func (e *Executor) runAttempt(ctx *expression.Context, session ddl.Session, statement *ast.DDL) (affectedRows uint64, err error) {
	classification, err := Classify(session, statement.Text)
	switch {
	case err != nil:
		return 0, err
	case classification.Object == catalog.ObjectTrigger && slices.ContainsFunc(classification.References, e.isTemporaryTable):
		return 0, sqlerror.New(sqlerror.TriggerOnViewOrTemporaryTable, "Trigger's '%s' is view or temporary table", classification.References[0].Name)
	case classification.IsExchange && e.isTemporaryTable(classification.Targets[1]):
		return 0, sqlerror.New(sqlerror.PartitionExchangeTemporaryTable, "Table to exchange with partition is temporary: '%s'", classification.Targets[1].Name)
	case classification.Object == catalog.ObjectEvent:
		session.Evaluate = e.Host.NewScheduleEvaluator(ctx)
	case classification.IsLike && e.isTemporaryTable(classification.References[0]):
		session.Template = e.Locks.FindTemporaryDefinition(classification.References[0].Database, classification.References[0].Name)
		classification.References = nil
	}
	if e.ChangesTemporaryTables(&classification) {
		return e.executeTemporaryDDL(ctx, session, statement.Text, &classification)
	}
	if err := e.validateSyntax(ctx, session, statement, &classification); err != nil {
		return 0, err
	}
	if err := e.Host.ImplicitCommit(ctx); err != nil {
		return 0, err
	}
	if e.Host.IsReadOnly() {
		return 0, txn.ErrReadOnly
	}
	if err := e.checkAccess(func(access *accounts.Access) error { return e.checkDDLPrivileges(access, &classification) }); err != nil {
		return 0, err
	}
	if classification.Object == ddl.ObjectDatabase && classification.Action == ddl.ActionCreate && classification.IsConditional &&
		classification.Targets[0].Database == "mysql" { // A dump of all databases has this statement.
		expression.Note(ctx, sqlerror.New(sqlerror.DatabaseExists, "Can't create database 'mysql'; database exists"))
		return 1, nil
	}
	if err := e.checkDDLTableLocks(&classification); err != nil {
		return 0, err
	}
	if classification.Object == ddl.ObjectTable && classification.Select != "" {
		return e.createTableFromQuery(ctx, session, statement.Text, &classification)
	}
	var changed *ddl.Result
	err = e.runUnderTableLocks(ctx, &classification, func() (err error) {
		changed, err = e.changeSchema(ctx, schemachange.Request{Session: session, SQL: statement.Text}, &classification)
		return err
	})
	if err != nil {
		return 0, err
	}
	if e.releaseRenamedTableLocks(&classification); classification.Object != ddl.ObjectDatabase {
		return changed.CopiedRowCount, nil
	}
	if classification.Action == ddl.ActionDrop {
		if classification.Targets[0].Database == e.Host.GetCurrentDatabase() {
			e.Host.SetCurrentDatabase("")
		}
		return uint64(len(changed.Change.DropTables)), nil
	}
	return 1, nil
}
