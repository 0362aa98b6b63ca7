package engine

import (
	"maps"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/mysql/wire"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/sessionvar"
	"github.com/transload/transload/internal/sql/sysvar"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// resetVariables gives the variables the values of a new session.
func (s *Session) resetVariables() {
	s.variables.Globals, s.values.MySQLVersion = s.engine.getGlobals(), s.engine.getGlobals().GetDefaultMySQLVersion()
	s.variables.Reset(wire.Capabilities(s.options.Client.Capabilities))
}

// unconfirmedDefaults describes a session that may have inherited outdated global values.
type unconfirmedDefaults struct {
	inherited map[string]any
	// isAssigned has the variables that were set on this node. One that was set on the leader differs from inherited.
	isAssigned map[string]bool
}

// MarkDefaultsUnconfirmed says that the new session may have inherited outdated global values.
func (s *Session) MarkDefaultsUnconfirmed() {
	s.unconfirmed = &unconfirmedDefaults{inherited: maps.Clone(s.variables.Values), isAssigned: map[string]bool{
		"character_set_client": true, "character_set_results": true, "character_set_connection": true, "collation_connection": true,
	}}
}

// HasUnconfirmedDefaults is true from MarkDefaultsUnconfirmed until ConfirmDefaults.
func (s *Session) HasUnconfirmedDefaults() bool { return s.unconfirmed != nil }

// ConfirmDefaults gives each variable that the session has not assigned its global value. This node must be current.
func (s *Session) ConfirmDefaults() {
	assigned := s.variables.Values
	maps.DeleteFunc(assigned, func(name string, value any) bool {
		return !s.unconfirmed.isAssigned[name] && value == s.unconfirmed.inherited[name]
	})
	s.resetVariables()
	maps.Copy(s.variables.Values, assigned)
	s.unconfirmed = nil
	s.refreshSettings()
}

// storeVariable sets the session's value. The caller refreshes the settings.
func (s *Session) storeVariable(name string, value any) {
	s.saveSystemVariable(name)
	if s.variables.Values[name] = value; s.unconfirmed != nil {
		s.unconfirmed.isAssigned[name] = true
	}
	if s.reported != nil {
		s.reported.variables[name] = assignedMarker{}
	}
}

// readSessionDefault returns the value of SET SESSION ... = DEFAULT.
func (s *Session) readSessionDefault(ctx *expression.Context, definition *sysvar.Definition) (sqlvalue.Datum, error) {
	switch name := definition.Name; {
	case name == "insert_id", name == "last_insert_id", name == "identity":
		return nil, sqlerror.New(sqlerror.NoDefault, "Variable '%s' doesn't have a default value", name)
	case sessionvar.HasGlobalEffect(name):
		state, err := s.getCurrentState(ctx)
		if err != nil {
			return nil, err
		}
		if global, isSet := sessionvar.ReadGlobals(state)[name]; isSet {
			return global, nil
		}
	}
	return s.engine.getGlobals().GetDefault(definition), nil
}
