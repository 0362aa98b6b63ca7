package engine

import (
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/server/binlogserver"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/sessionvar"
	"github.com/transload/transload/internal/sql/sysvar"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/txn"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// refreshSettings follows each change of a system variable.
func (s *Session) refreshSettings() {
	s.variables.DeriveSettings(&s.settings, &s.values, s.GetNameCase())
	s.stateVersion++
}

// GetSessionNumber returns the session's value of a numeric variable.
func (s *Session) GetSessionNumber(name string) uint64 { return s.variables.GetNumber(name) }

func (*Session) bindSystemVariable(variable *ast.Variable) (expression.Expression, error) {
	definition, err := findSystemVariable(variable)
	switch {
	case err != nil:
		return nil, err
	case variable.Scope == ast.ScopeGlobal && definition.Scope == sysvar.ScopeSession:
		return nil, sqlerror.New(sqlerror.IncorrectGlobalLocalVariable, "Variable '%s' is a SESSION variable", variable.Name)
	case variable.Scope == ast.ScopeSession && definition.Scope == sysvar.ScopeGlobal:
		return nil, sqlerror.New(sqlerror.IncorrectGlobalLocalVariable, "Variable '%s' is a GLOBAL variable", variable.Name)
	}
	return expression.NewSystemVariable(variable.Name, variable.Scope == ast.ScopeGlobal, definition.GetType()), nil
}

func findSystemVariable(variable *ast.Variable) (*sysvar.Definition, error) {
	return sysvar.Find(strings.TrimPrefix(variable.Qualifier+"."+variable.Name, "."))
}

// getState returns the open transaction's snapshot, or else a state as recent as a read would see.
func (s *Session) getState(ctx *expression.Context) (*statemachine.State, error) {
	for _, transaction := range [...]*txn.Transaction{s.suspended, s.transaction} {
		if transaction == nil || !transaction.HasSnapshot() {
			continue
		}
		view, err := transaction.Snapshot(ctx)
		if err != nil {
			return nil, err
		}
		return view.State, nil
	}
	return s.getCurrentState(ctx)
}

// getCurrentState returns a state as recent as a read outside a transaction would see.
func (s *Session) getCurrentState(ctx *expression.Context) (*statemachine.State, error) {
	open := s.engine.config.Pipeline.ReadView
	if s.settings.ReadsLocally {
		open = s.engine.config.Pipeline.LocalView
	}
	view, err := open(ctx)
	if err != nil {
		return nil, txn.ConvertError(err)
	}
	defer view.Close()
	return view.State, nil
}

// ReadVariable implements expression.Session.
func (s *Session) ReadVariable(ctx *expression.Context, name string, isGlobal bool) (any, error) {
	config, definition := &s.engine.config, sysvar.Lookup(name)
	if definition.IsRejected {
		return nil, sqlerror.NewUnsupported("the variable %s", name)
	}
	switch name {
	case "port":
		return uint64(config.Port), nil
	case "max_connections":
		return uint64(config.MaxConnections), nil
	case "lower_case_table_names":
		return uint64(s.GetNameCase()), nil
	case "pseudo_thread_id":
		return uint64(s.options.ConnectionID), nil
	case "gtid_executed", "read_only", "super_read_only":
		state, err := s.getState(ctx)
		switch {
		case err != nil:
			return nil, err
		case name == "gtid_executed":
			return state.ExecutedGTIDSet().String(), nil
		}
		return sqlvalue.NewBoolean(state.AccessPolicy.Mode != logentry.AccessOpen), nil
	case "gtid_purged":
		if config.PurgedGTIDSet != nil {
			return config.PurgedGTIDSet().String(), nil
		}
	case "server_uuid":
		return gtid.FormatUUID(config.Pipeline.Machine().State().ServerUUID), nil
	case "server_id":
		return uint64(binlogserver.GetServerID(config.Pipeline.Machine().State().ServerUUID)), nil
	case "binlog_expire_logs_seconds":
		return uint64(config.BinlogRetention.Seconds()), nil
	case "warning_count":
		return uint64(s.diagnostics.Count), nil
	case "error_count":
		return uint64(len(s.listConditions(true))), nil
	case "last_insert_id", "identity":
		return uint64(s.counters.LastInsertID), nil
	case "timestamp":
		return float64(ctx.Now.UnixMicro()) / 1e6, nil
	case "tx_isolation", "tx_read_only":
		return s.ReadVariable(ctx, "transaction"+strings.TrimPrefix(name, "tx"), isGlobal)
	case "character_set_database", "collation_database":
		if !isGlobal && s.database != "" {
			return s.readDatabaseVariable(name), nil
		}
		return s.ReadVariable(ctx, strings.TrimSuffix(name, "database")+"server", isGlobal)
	}
	if definition.Scope == sysvar.ScopeGlobal {
		isGlobal = sessionvar.HasGlobalEffect(name)
	}
	if !isGlobal {
		return s.variables.Get(name), nil
	}
	state, err := s.getState(ctx)
	if err != nil {
		return nil, err
	}
	if value, ok := sessionvar.ReadGlobals(state)[name]; ok {
		return value, nil
	}
	return s.engine.getGlobals().GetDefault(definition), nil
}

func (s *Session) readDatabaseVariable(name string) string {
	if assigned, isAssigned := s.variables.Values[name].(string); isAssigned && len(s.running) == 0 {
		return assigned
	}
	collation := catalog.CollationDefault
	if found := s.engine.config.Pipeline.Machine().State().Catalog.Database(s.database); found != nil {
		collation = found.Collation
	}
	if name == "collation_database" {
		return collation.Name()
	}
	return collation.CharsetName()
}

// GetUserVariable implements expression.Session.
func (s *Session) GetUserVariable(name string) sqlvalue.Value { return s.userVariables.Get(name) }

// SetUserVariable implements expression.Session.
func (s *Session) SetUserVariable(ctx *expression.Context, originalName string, value sqlvalue.Value) error {
	previous, err := s.userVariables.Set(ctx, originalName, value)
	if err != nil {
		return err
	}
	s.undo.saveUserVariable(strings.ToLower(originalName), previous)
	s.stateVersion++
	s.recordEvents(eventStateChange)
	return nil
}
