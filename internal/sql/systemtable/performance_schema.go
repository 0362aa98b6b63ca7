package systemtable

import (
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/sysvar"
)

func newPerformanceSchema() map[string]systemTableDefinition {
	const columns = "VARIABLE_NAME,VARIABLE_VALUE"
	return map[string]systemTableDefinition{
		"session_variables": {columns, func(ctx *expression.Context, s *source) ([]expression.Row, error) {
			return s.listVariables(ctx, false)
		}},
		"global_variables": {columns, func(ctx *expression.Context, s *source) ([]expression.Row, error) { return s.listVariables(ctx, true) }},
		"session_status":   defineStatusTable(false),
		"global_status":    defineStatusTable(true),

		"user_variables_by_thread": {"THREAD_ID#,VARIABLE_NAME,VARIABLE_VALUE%", func(ctx *expression.Context, s *source) ([]expression.Row, error) {
			return s.ListUserVariables(ctx)
		}},
	}
}

func (s *source) listVariables(ctx *expression.Context, isGlobal bool) ([]expression.Row, error) {
	// Taking the snapshot first gives all variables one state.
	if _, err := s.GetCatalog(ctx); err != nil {
		return nil, err
	}
	var rows []expression.Row
	for _, definition := range sysvar.List() {
		if definition.IsRejected || isGlobal && definition.Scope == sysvar.ScopeSession {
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
