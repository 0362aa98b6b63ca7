package migration

import (
	"context"
	"time"

	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
)

// IsSourceSilent reports whether this node leads a running load or stream, and has had no sample of the source for duration.
func (m *Manager) IsSourceSilent(duration time.Duration) bool {
	leading := m.controller.Load()
	if leading == nil {
		return false
	}
	if time.Since(leading.lag.GetLastSampleTime()) < duration {
		return false
	}
	current, err := state.Read(m.config.Machine.State())
	return err == nil && (current.Phase == PhaseLoading || current.IsFollowing()) && !current.Paused && current.Failure == ""
}

// ProbeSource returns nil if the source responds to a login from this node, even with an error.
func (m *Manager) ProbeSource(ctx context.Context) error {
	current, err := state.Read(m.config.Machine.State())
	if err != nil {
		return err
	}
	conn, err := source.Connect(ctx, current.Source)
	if err == nil {
		conn.Close()
	} else if source.GetErrorNumber(err) != 0 {
		return nil
	}
	return err
}
