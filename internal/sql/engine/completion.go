package engine

import (
	"encoding/json"

	"github.com/transload/transload/internal/sql/ast"
)

// Completion is what an autocommit write leaves in its session if it commits. With it, another node can complete the statement.
type Completion struct {
	Result   Result
	Counters Counters
	// Diagnostics is set if the statement has changed only the warnings, and State if it has changed more of the exported state.
	Diagnostics, State []byte
	// HoldsLocks is Session.HoldsLocks after the write. Another node cannot restore those locks.
	HoldsLocks bool
}

// reportCompletion follows a successful write, before its commit. startVersion is stateVersion before the write.
func (s *Session) reportCompletion(query *ast.Query, result Result, startVersion uint64) (err error) {
	if s.options.RecordCompletion == nil || len(s.running) > 0 || !s.current.Autocommit || !s.transaction.HasChanges() {
		return nil
	}
	completion := Completion{Result: result, Counters: s.counters, HoldsLocks: s.HoldsLocks()}
	completion.Counters.RowCount = int64(result.AffectedRows)
	switch s.stateVersion - startVersion {
	case 0:
	case uint64(s.diagnostics.Count): // Each warning is one change.
		completion.Diagnostics, err = json.Marshal(s.diagnostics)
	default:
		if len(query.Settings) > 0 { // The state has the temporary values of SET_VAR.
			return nil
		}
		completion.State, err = s.ExportState()
	}
	s.options.RecordCompletion(completion)
	return err
}

// ApplyCompletion gives the session the effects of a write that has committed.
func (s *Session) ApplyCompletion(completion Completion) error {
	s.ClearWarnings()
	s.counters = completion.Counters
	switch s.stateVersion++; {
	case len(completion.Diagnostics) > 0:
		return json.Unmarshal(completion.Diagnostics, &s.diagnostics)
	case len(completion.State) > 0:
		defer s.SetCurrentDatabase(s.database) // A prepared statement runs in the database of its preparation.
		return s.ImportState(completion.State)
	}
	return nil
}
