package server

import (
	"context"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/sql/engine"
	"github.com/transload/transload/internal/sql/schemachange"
	"github.com/transload/transload/internal/sql/systemtable"
)

// waitForResumption reports whether parsed, which has failed with cause, is DDL that a leader change has interrupted, and whose work
// the leader of a term after previousTerm can continue. It returns that term. The statement's checkpoint then proves that it has not committed.
// firstTerm is that of its first attempt.
func (c *connection) waitForResumption(ctx context.Context, parsed *statement, cause error, firstTerm, previousTerm uint64) (term uint64, canResume bool) {
	if !engine.IsInterruption(cause) || isFatal(cause) || parsed.engine == nil || c.session.engine.IsPinned() || c.isPinnedToLeader() {
		return 0, false
	}
	target, isDDL := c.session.engine.FindDDLTarget(parsed.engine)
	pipeline := c.server.config.Pipeline
	if _, isFound := schemachange.FindResumableTerm(pipeline.Machine().State(), c.id, target, firstTerm); !isDDL || !isFound {
		return 0, false
	}
	ctx, cancel := context.WithTimeout(ctx, leaderTimeout)
	defer cancel()
	for poll.Sleep(ctx, leaderRetryDelay) == nil {
		view, err := pipeline.ReadView(ctx)
		if err != nil {
			continue
		}
		view.Close()
		// A state of a later term has every entry of the interrupted one that will ever commit.
		if jobTerm, isFound := schemachange.FindResumableTerm(view.State, c.id, target, firstTerm); !isFound || view.AppliedTerm > max(jobTerm, previousTerm, parsed.commitID.Term) {
			return view.AppliedTerm, isFound
		}
	}
	return 0, false
}

// setSchemaChangeStates shows the progress of each statement that works on rows.
func (s *Server) setSchemaChangeStates(descriptions []systemtable.Process) {
	for _, progress := range schemachange.ListProgress(s.config.Pipeline.Machine().State()) {
		for i, description := range descriptions {
			if description.ConnectionID == progress.ConnectionID && description.Command == systemtable.ProcessQuery {
				descriptions[i].State = progress.State
			}
		}
	}
}
