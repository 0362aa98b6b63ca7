package reverse

import (
	"context"

	"github.com/transload/transload/internal/migration/fence"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/store/statemachine"
)

// applier has the steps of a reverse stream that depend on the control that the account has over the source's replication.
type applier interface {
	// connect makes the source follow a node of the cluster. It is idempotent.
	connect(ctx context.Context, current state.Record) error
	// pauseAtView returns a view once the source has its transactions. The source applies no later one until resume or connect.
	pauseAtView(ctx context.Context) (*statemachine.View, error)
	resume(ctx context.Context) error
	// waitUntilIdle returns once the applier has ended the transactions whose GTIDs the source has, and their errors are recorded.
	waitUntilIdle(ctx context.Context) error
}

func (s *Stream) getApplier(session fence.Session) applier {
	if session.GetReverseChannel().Control.IsManaged() {
		return managedApplier{s, session}
	} else if session.Profile().NeedsReplay {
		return mariaDBApplier{managedApplier{s, session}}
	}
	return directApplier{s, session}
}

// directApplier runs replication statements.
type directApplier struct {
	stream  *Stream
	session fence.Session
}

func (a directApplier) pauseAtView(ctx context.Context) (*statemachine.View, error) {
	return a.stream.stopApplierAtView(ctx, a.session.GetReverseChannel())
}

func (a directApplier) resume(ctx context.Context) error {
	return a.stream.restartApplier(ctx, a.session.GetReverseChannel())
}

func (a directApplier) waitUntilIdle(ctx context.Context) error {
	return fence.IgnoreMissingChannel(a.resume(ctx))
}
