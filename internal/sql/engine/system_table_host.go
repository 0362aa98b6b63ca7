package engine

import (
	"github.com/transload/transload/internal/base/generic"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/parser"
	"github.com/transload/transload/internal/sql/program"
	"github.com/transload/transload/internal/sql/systemtable"
	"github.com/transload/transload/internal/txn"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// BeginSystemTableRead implements systemtable.Session.
func (s *Session) BeginSystemTableRead() systemtable.Environment {
	s.statement.hasReadSystemTable = true
	s.PreventTransactionRestart()
	return systemtable.Environment{
		Host: systemTableHost{s}, ShownName: s.listed, State: s.engine.config.Pipeline.Machine().State(), Statistics: s.engine.statistics, StartTime: s.engine.startTime,
		TLSVersion: s.options.TLSVersion, TLSCipher: s.options.TLSCipher, Monitor: s.options.Monitor, ListProcesses: s.options.ListProcesses,
	}
}

// LocateIndexes is systemtable.LocateIndexes in the newest catalog.
func (e *Engine) LocateIndexes(waits []txn.LockWait) map[uint32]systemtable.IndexLocation {
	return systemtable.LocateIndexes(e.config.Pipeline.Machine().State().Catalog, waits)
}

// systemTableHost implements systemtable.Host.
type systemTableHost struct{ *Session }

func (h systemTableHost) GetCatalog(ctx *expression.Context) (*catalog.Catalog, error) {
	return h.getCatalog(ctx)
}

func (h systemTableHost) GetAccess() (*accounts.Access, error) { return h.getAccess() }

func (h systemTableHost) RefreshAccounts(ctx *expression.Context) error {
	return h.refreshAccounts(ctx)
}

func (h systemTableHost) ListAccounts() []*accounts.Account { return h.privileges.set.List() }

func (h systemTableHost) FindTemporaryTable(database, name string) *catalog.Table {
	return h.locks.FindTemporaryDefinition(database, name)
}

func (h systemTableHost) HasInitializedCounter(table *catalog.Table) bool {
	return h.hasInitializedCounter(table)
}

func (h systemTableHost) GetNextAutoIncrement(table *catalog.Table) (uint64, error) {
	return h.getNextAutoIncrement(table)
}

func (h systemTableHost) GetProgram(schema *catalog.Catalog, object *catalog.Object) (*program.Program, error) {
	return h.getProgram(schema, object)
}

func (systemTableHost) FormatViewDefinition(schema *catalog.Catalog, view *catalog.Object) string {
	return formatViewDefinition(schema, view)
}

func (h systemTableHost) DefineViewColumns(ctx *expression.Context, view *catalog.Object) ([]catalog.Column, error) {
	// The columns of a visible view need no privilege on its tables.
	account := h.account
	defer func() { h.account = account }()
	if view.SecurityInvoker && h.switchToDefiner(view) != nil {
		h.account = account
	}
	query, err := parser.ParseQuery("SELECT * FROM "+catalog.QuoteQualifiedName(view.Database, view.Name), parser.Mode{})
	if err != nil {
		return nil, err
	}
	// Any privilege on the view shows its columns, so checkQueryPrivileges must not require SELECT.
	described, err := h.bindQuery(ctx, nil, newDescribedPlan(query, sqlvalue.TypeNull), query.GetTree())
	if err != nil {
		return nil, err
	}
	return h.defineColumns(described.Columns)
}

func (h systemTableHost) ListUserVariables(ctx *expression.Context) (rows []expression.Row, _ error) {
	for _, name := range h.userVariables.ListNames() {
		variable := h.userVariables.Get(name)
		value, err := expression.ToParameter(ctx, variable.Datum, variable.Type)
		if err != nil {
			return nil, err
		}
		rows = append(rows, expression.Row{uint64(h.options.ConnectionID), h.userVariables.GetOriginalName(name), generic.IfElse[any](variable.IsNull(), nil, string(value.Text))})
	}
	return rows, nil
}
