package engine

import (
	"slices"
	"strings"

	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/sessionvar"
)

// hintedVariables are those that take effect here and that MySQL lets SET_VAR change.
var hintedVariables = strings.Fields(`auto_increment_increment auto_increment_offset cte_max_recursion_depth div_precision_increment
	foreign_key_checks group_concat_max_len lock_wait_timeout sql_mode sql_safe_updates sql_select_limit time_zone timestamp`)

// applyVariableHints sets variables until restore is called. As in MySQL, the first hint for a variable counts, and an invalid
// one is a warning.
func (s *Session) applyVariableHints(ctx *expression.Context, hints []ast.Setting) (restore func()) {
	previous, now, collation := map[string]any{}, s.values.Now, s.values.Collation
	for _, hint := range hints {
		if _, isRepeated := previous[hint.Name]; isRepeated || !slices.Contains(hintedVariables, hint.Name) {
			continue
		}
		if value, err := sessionvar.ParseValue(hint.Name, hint.Value); err != nil {
			expression.Warn(ctx, toSQLError(err))
		} else {
			previous[hint.Name], s.variables.Values[hint.Name] = s.variables.Values[hint.Name], value
		}
	}
	// A prepared statement has its own collation.
	refresh := func() {
		version := s.stateVersion // The hints leave no change in the session.
		s.refreshSettings()
		s.values.Collation, s.stateVersion = collation, version
	}
	if refresh(); !s.settings.FixedTime.IsZero() {
		s.values.Now = s.settings.FixedTime
	}
	return func() {
		for name, value := range previous {
			if s.variables.Values[name] = value; value == nil {
				delete(s.variables.Values, name)
			}
		}
		refresh()
		s.values.Now = now
	}
}
