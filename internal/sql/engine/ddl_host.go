package engine

import (
	"cmp"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/ddlexec"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/parser"
	"github.com/transload/transload/internal/sql/replicarules"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// ddlHost implements ddlexec.Host for a statement that runs in frame.
type ddlHost struct {
	*Session
	frame frame
}

func (s *Session) newDDLExecutor(f *frame) *ddlexec.Executor {
	config := &s.engine.config
	return &ddlexec.Executor{
		Host: &ddlHost{s, *f}, Pipeline: config.Pipeline, Transactions: config.Transactions, Evaluator: s.engine.NewEvaluator(), CheckSourceSyntax: config.CheckSourceSyntax,
		ConnectionID: s.options.ConnectionID, Account: s.account, Locks: s.locks, LockedTables: &s.lockedTables, UsedTables: s.usedTables,
		SQLMode: s.settings.SQLMode, MySQLVersion: s.values.MySQLVersion, RequiresPrimaryKey: s.variables.GetNumber("sql_require_primary_key") != 0,
		RowLockTimeout: s.settings.RowLockTimeout, MetadataLockTimeout: s.settings.MetadataLockTimeout,
	}
}

func (s *Session) executeDDL(ctx *expression.Context, f *frame, statement *ast.DDL) (result Result, err error) {
	result.AffectedRows, err = s.newDDLExecutor(f).Execute(ctx, s.newDDLSession(ctx), statement)
	s.auditSchemaChange(statement, err)
	return result, err
}

func (s *Session) getSchemaLocks() ddlexec.SchemaLocks {
	return ddlexec.SchemaLocks{Owner: s.locks, Timeout: s.settings.MetadataLockTimeout}
}

func (h *ddlHost) IsReadOnly() bool { return h.isReadOnly() }

func (h *ddlHost) ReleaseTableLocks() { h.releaseTableLocks() }

func (h *ddlHost) GetAccess() (*accounts.Access, error) { return h.getAccess() }

func (h *ddlHost) GetAccounts() *accounts.Set { return h.privileges.set }

func (h *ddlHost) ReadCatalog(ctx *expression.Context) (schema *catalog.Catalog, err error) {
	err = h.runWithoutTransaction(ctx, func() (err error) {
		schema, err = h.getCatalog(ctx)
		return err
	})
	return schema, err
}

func (h *ddlHost) FindDatabase(ctx *expression.Context, name string) (database *catalog.Database, err error) {
	err = h.runWithoutTransaction(ctx, func() (err error) {
		database, err = h.findDatabase(ctx, name)
		return err
	})
	return database, err
}

func (h *ddlHost) GetSourceLimits() (*ddl.SourceLimits, error) {
	return replicarules.New(replicaHost{h.Session}, &h.values.Settings).GetSourceLimits()
}

func (h *ddlHost) ValidateProgram(ctx *expression.Context, definition *ast.Program) error {
	return parser.ValidateProgram(definition, programEnvironment{h.Session, ctx})
}

func (h *ddlHost) ValidateQuery(ctx *expression.Context, text string) error {
	query, err := parser.ParseQuery(text, h.getSyntaxMode())
	if err != nil {
		return err
	}
	return programEnvironment{h.Session, ctx}.CheckQuery(query)
}

func (h *ddlHost) ValidateTables(ctx *expression.Context, current *catalog.Catalog, result *ddl.Result) error {
	return h.engine.validateTables(ctx, current, ctx.Mode, result)
}

func (h *ddlHost) ValidateViews(ctx *expression.Context, current *catalog.Catalog, change *catalog.Change) error {
	return cmp.Or(h.validateViews(ctx, change), h.engine.rejectRecursiveViews(ctx, current, change))
}

func (h *ddlHost) NewScheduleEvaluator(ctx *expression.Context) func(string) (sqlvalue.Value, error) {
	return h.newScheduleEvaluator(ctx, h.frame.program)
}

func (h *ddlHost) DefineSelectColumns(ctx *expression.Context, statement *ddl.Classification) ([]catalog.Column, error) {
	return h.defineSelectColumns(ctx, &h.frame, statement)
}

func (h *ddlHost) InsertSelectedRows(ctx *expression.Context, table *catalog.Table, columns []catalog.Column, query string, submit commit.SubmitFunc) (uint64, error) {
	if submit != nil {
		h.begin(false)
		defer h.rollback()
		h.transaction.AddCreatedTable(table, submit)
	}
	result, err := h.insertSelectedRows(ctx, &h.frame, table, columns, query)
	if err == nil && submit != nil {
		err = h.ImplicitCommit(ctx)
	}
	return result.AffectedRows, err
}

func (h *ddlHost) ExecuteText(ctx *expression.Context, text string) error {
	_, err := h.executeText(ctx, &h.frame, text)
	return err
}

func (h *ddlHost) RecordCommit() { h.hasCommitted = true }

func (h *ddlHost) RecordTemporaryChange() {
	h.recordEvents(eventStateChange)
	clear(h.compiled.tables)
}

func (h *ddlHost) RecordOpenedTable(database, name string) {
	h.engine.recordOpenedTable(database, name)
}
