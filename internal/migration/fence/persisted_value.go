package fence

import (
	"context"

	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
)

// The fence replaces both the running and the persisted super_read_only, which the operator may have set independently.

const resetPersistedFence = "RESET PERSIST IF EXISTS super_read_only"

// readPersistedValue returns "" if the source does not show its persisted variables.
func readPersistedValue(ctx context.Context, conn *source.Conn) (state.PersistedValue, error) {
	if !conn.Profile().HasPersistedVariables || conn.Profile().IsCluster {
		return "", nil
	}
	row, err := conn.QueryRow(ctx, "SELECT @@global.performance_schema, "+
		"(SELECT MAX(VARIABLE_VALUE) FROM performance_schema.persisted_variables WHERE VARIABLE_NAME = 'super_read_only')", 2)
	switch {
	case source.IsAccessDenied(err) || err == nil && row[0] != "1":
		return "", nil
	case err != nil:
		return "", err
	case row[1] == "":
		return state.NotPersisted, nil
	case row[1] == "ON" || row[1] == "1":
		return state.PersistedOn, nil
	default:
		return state.PersistedOff, nil
	}
}

// restorePersistedValue is for a source whose running super_read_only stays on.
func (s Session) restorePersistedValue(ctx context.Context, original state.PersistedValue) error {
	if original == "" || original == state.PersistedOn {
		return nil
	}
	// An attempt that failed before the fence needs no privilege to be aborted.
	if found, err := readPersistedValue(ctx, s.Conn); err != nil || found == original {
		return err
	}
	if original == state.PersistedOff {
		// PERSIST_ONLY needs a further privilege. Without it, the option file decides, as it does by default.
		if err := s.Execute(ctx, "SET PERSIST_ONLY super_read_only = OFF"); !source.IsAccessDenied(err) {
			return err
		}
	}
	return s.Execute(ctx, resetPersistedFence)
}
