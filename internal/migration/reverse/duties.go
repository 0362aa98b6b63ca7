package reverse

import (
	"context"

	"github.com/transload/transload/internal/migration/fence"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/migration/upkeep"
)

// Start makes the source follow the cluster, and returns the duties that keep it following for as long as session lasts.
func (s *Stream) Start(ctx context.Context, session fence.Session, current state.Record) ([]upkeep.Duty, error) {
	resync, tuner := &memoryResync{stream: s, session: session}, &reverseTuner{stream: s, session: session}
	if err := s.detectSourceRestart(ctx, session); err != nil {
		return nil, err
	}
	if err := resync.begin(ctx, current); err != nil {
		return nil, err
	}
	if err := s.startChannel(ctx, session, current); err != nil {
		return nil, err
	}
	var status *Status
	return []upkeep.Duty{
		s.newWriteDetection(resync, current),
		{Name: "measure the reverse stream", Run: func(ctx context.Context) (err error) {
			status, err = s.measureLag(ctx, session)
			return err
		}},
		{Name: "tune the applier", Run: func(ctx context.Context) error { return tuner.adaptSettings(ctx, current, status) }},
		{Name: "detect unsynced commits", Run: func(ctx context.Context) error { return s.detectUnsyncedCommits(ctx, session, current) }},
		{Name: "resync tables", Run: func(ctx context.Context) error { return resync.advance(ctx, current) }},
		{Name: "redirect the channel", Run: func(ctx context.Context) error { return s.redirectReverseStream(ctx, session, current) }},
		{Name: "unblock the applier", Run: func(ctx context.Context) error {
			if status.LagTransactions > 0 {
				s.endApplierBlockers(ctx, session)
			}
			return nil
		}},
		{Name: "correct local accounts", Run: func(ctx context.Context) error {
			if status.LagTransactions > 0 {
				return nil
			}
			return s.unmarkReplicatedAccounts(ctx, session)
		}},
		{Name: "extend the schema fence", Run: session.ExtendSchemaFence},
	}, nil
}

// ListDutiesWithoutStream replaces Start for an old source that does not follow the cluster.
func (s *Stream) ListDutiesWithoutStream(session fence.Session, current state.Record) []upkeep.Duty {
	return []upkeep.Duty{s.newWriteDetection(&memoryResync{stream: s, session: session}, current)}
}

func (s *Stream) newWriteDetection(resync *memoryResync, current state.Record) upkeep.Duty {
	return upkeep.Duty{Name: "detect writes", Run: func(ctx context.Context) error { return s.detectSourceWrites(ctx, resync, current) }}
}
