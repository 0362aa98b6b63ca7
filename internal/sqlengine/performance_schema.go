package sqlengine

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
)

func newPerformanceSchema() map[string]systemTableDefinition {
	const columns = "VARIABLE_NAME,VARIABLE_VALUE"
	status := systemTableDefinition{columns, func(ctx *sql.Context, s *Session) ([]sql.Row, error) {
		return []sql.Row{
			{"Threads_connected", strconv.Itoa(len(ctx.ProcessList.Processes()))},
			{"Uptime", strconv.Itoa(int(time.Since(s.engine.startTime).Seconds()))},
		}, nil
	}}
	return map[string]systemTableDefinition{
		"session_variables": {columns, func(ctx *sql.Context, s *Session) ([]sql.Row, error) { return s.listVariables(ctx, false) }},
		"global_variables":  {columns, func(ctx *sql.Context, s *Session) ([]sql.Row, error) { return s.listVariables(ctx, true) }},
		"session_status":    status,
		"global_status":     status,
	}
}

func (s *Session) listVariables(ctx *sql.Context, isGlobal bool) ([]sql.Row, error) {
	// Taking the snapshot first gives all variables one state.
	if _, err := s.getCatalog(ctx); err != nil {
		return nil, err
	}
	var rows []sql.Row
	for _, name := range slices.Sorted(maps.Keys(variableDefinitions())) {
		if isGlobal && variableDefinitions()[name].Scope.IsSessionOnly() {
			continue
		}
		value, err := s.ReadVariable(ctx, name, isGlobal)
		if err != nil {
			return nil, err
		}
		text := fmt.Sprint(value)
		switch value {
		case nil:
			text = ""
		case true, int8(1):
			text = "ON"
		case false, int8(0):
			text = "OFF"
		}
		rows = append(rows, sql.Row{name, text})
	}
	return rows, nil
}
