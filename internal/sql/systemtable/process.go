package systemtable

import (
	"time"

	"github.com/transload/transload/internal/base/generic"
	"github.com/transload/transload/internal/sql/expression"
)

// The values of Process.Command that the engine tells apart.
const (
	ProcessQuery = "Query"
	ProcessSleep = "Sleep"
)

// Process is one row of the process list.
type Process struct {
	ConnectionID                                uint32
	User, Host, Database, Command, State, Query string
	// StartedAt is the time at which Command began.
	StartedAt time.Time
}

// GetElapsedSeconds returns the duration of Command.
func (p *Process) GetElapsedSeconds() int { return int(time.Since(p.StartedAt).Seconds()) }

func (s *source) listProcesses(ctx *expression.Context) []Process {
	if s.ListProcesses == nil {
		return nil
	}
	return s.ListProcesses(ctx)
}

func listProcessRows(ctx *expression.Context, s *source) (rows []expression.Row, _ error) {
	for _, p := range s.listProcesses(ctx) {
		rows = append(rows, expression.Row{
			uint64(p.ConnectionID), p.User, p.Host, generic.IfElse[any](p.Database == "", nil, p.Database), p.Command, p.GetElapsedSeconds(),
			p.State, p.Query,
		})
	}
	return rows, nil
}
