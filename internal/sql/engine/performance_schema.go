package engine

import (
	"cmp"
	"maps"
	"slices"

	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/sysvar"
)

func newPerformanceSchema() map[string]systemTableDefinition {
	const columns = "VARIABLE_NAME,VARIABLE_VALUE"
	return map[string]systemTableDefinition{
		"session_variables": {columns, func(ctx *expression.Context, s *Session) ([]expression.Row, error) {
			return s.listVariables(ctx, false)
		}},
		"global_variables": {columns, func(ctx *expression.Context, s *Session) ([]expression.Row, error) { return s.listVariables(ctx, true) }},
		"session_status":   defineStatusTable(false),
		"global_status":    defineStatusTable(true),

		"user_variables_by_thread": {"THREAD_ID#,VARIABLE_NAME,VARIABLE_VALUE%", listUserVariables},
	}
}

// listUserVariables returns only the variables of s.
func listUserVariables(ctx *expression.Context, s *Session) (rows []expression.Row, _ error) {
	for _, name := range slices.Sorted(maps.Keys(s.userVariables)) {
		variable := s.userVariables[name]
		value, err := expression.ToParameter(ctx, variable.Datum, variable.Type)
		if err != nil {
			return nil, err
		}
		rows = append(rows, expression.Row{uint64(s.options.ConnectionID), cmp.Or(s.originalVariableNames[name], name), choose[any](variable.IsNull(), nil, string(value.Text))})
	}
	return rows, nil
}

func (s *Session) listVariables(ctx *expression.Context, isGlobal bool) ([]expression.Row, error) {
	// Taking the snapshot first gives all variables one state.
	if _, err := s.getCatalog(ctx); err != nil {
		return nil, err
	}
	var rows []expression.Row
	for _, definition := range sysvar.List() {
		if definition.IsRefused || isGlobal && definition.Scope == sysvar.ScopeSession {
			continue
		}
		value, err := s.ReadVariable(ctx, definition.Name, isGlobal)
		if err != nil {
			return nil, err
		}
		rows = append(rows, expression.Row{definition.Name, definition.Format(value)})
	}
	return rows, nil
}
