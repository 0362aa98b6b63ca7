package migration

import (
	"context"

	"github.com/transload/transload/internal/gtid"
	"github.com/transload/transload/internal/migration/verify"
	"github.com/transload/transload/internal/statemachine"
)

// Verify compares the cluster with the source at one GTID set, while both keep running.
func (m *Manager) Verify(ctx context.Context) (result *verify.Report, err error) {
	err = m.runOperation(ctx, func(ctx context.Context, t *term) error {
		current, err := readRecord(t.machine.State())
		if err != nil {
			return err
		}
		if err := checkStreamIsRunning("verify", &current); err != nil {
			return err
		}
		result, err = verify.Run(ctx, verify.Options{Source: current.Source, Databases: current.Databases, Throttle: t.throttle, ViewAt: t.openViewAt})
		return err
	})
	return result, err
}

func (t *term) openViewAt(ctx context.Context, openSnapshot func(context.Context) (gtid.Set, error)) (*statemachine.View, error) {
	follower := t.follower.Load()
	if follower == nil {
		return nil, errStreamNotRunning
	}
	return follower.ViewAt(ctx, openSnapshot)
}
