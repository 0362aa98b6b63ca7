package server

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/engine"
	"github.com/transload/transload/internal/sql/systemtable"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/txn"
)

// EventExecutor implements events.Executor. The session of a running event is in the process list, and KILL ends it.
type EventExecutor struct {
	*engine.Engine
	server *Server
}

// GetEventExecutor returns the executor for the events of this node.
func (s *Server) GetEventExecutor() EventExecutor { return EventExecutor{s.config.Engine, s} }

// RunEvent implements events.Executor.
func (e EventExecutor) RunEvent(ctx context.Context, event *catalog.Object, hook txn.CommitHook, endsWithCommit bool) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	processes, definer := e.server.processes, accounts.Name{User: event.DefinerUser, Host: event.DefinerHost}
	p := &process{
		identity:    identity{ConnectionID: e.server.allocateConnectionID(), Account: definer, User: definer.User, Host: definer.Host},
		cancelEvent: cancel, database: event.Database, command: systemtable.ProcessQuery, text: "EVENT " + catalog.QuoteIdentifier(event.Name),
	}
	processes.add(p)
	defer processes.remove(p)
	session := e.server.newSession(p, nil)
	defer session.close()
	// A planned leader change then waits for a short body, as for a transaction.
	if err := session.waitWhilePaused(ctx); err != nil {
		return err
	}
	defer e.server.committedEvents.Delete(p)
	err := session.engine.RunEvent(ctx, event, func(epoch *commit.Epoch) ([]logentry.RecordWrite, error) {
		// A run registers before it reads the pause, and PauseLocalEvents sets the pause before it reads the runs.
		_, hasCommitted := e.server.committedEvents.LoadOrStore(p, event)
		if !hasCommitted && e.server.eventPauseCount.Load() > 0 {
			e.server.committedEvents.Delete(p)
			return nil, txn.ErrLeaderChanged
		}
		return hook.Run(epoch)
	}, endsWithCommit)
	// The scheduler repeats a run that KillOldSnapshots has ended, but none that KILL has.
	if cause := context.Cause(ctx); errors.Is(cause, commit.ErrDiskFull) {
		return cause
	}
	return err
}

// eventDrainTimeout bounds the wait of a planned leader change, a switchover or a rollback for the events that it would cut short.
const eventDrainTimeout = 10 * time.Second

// PauseLocalEvents waits for the runs that have committed, which no leader could repeat, and fails if one is still running after
// eventDrainTimeout. Until ctx ends, any other run is interrupted at its first commit, so that it is repeated whole.
func (s *Server) PauseLocalEvents(ctx context.Context) error {
	s.eventPauseCount.Add(1)
	context.AfterFunc(ctx, func() { s.eventPauseCount.Add(-1) })
	wait, cancel := context.WithTimeout(ctx, eventDrainTimeout)
	defer cancel()
	for _, p := range waitForProcesses(wait, s.processes.list(), func(p *process) bool {
		_, hasCommitted := s.committedEvents.Load(p)
		return hasCommitted
	}) {
		if stored, isRunning := s.committedEvents.Load(p); isRunning {
			event := stored.(*catalog.Object)
			return fmt.Errorf("event %s has committed a part of its body, and a leader change, switchover or rollback would skip the rest; wait for it, or end it with KILL %d",
				catalog.QuoteQualifiedName(event.Database, event.Name), p.ConnectionID)
		}
	}
	return nil
}

func (l *processList) findEvent(connectionID uint32) *process {
	for _, p := range l.list() {
		if p.cancelEvent != nil && p.ConnectionID == connectionID {
			return p
		}
	}
	return nil
}
