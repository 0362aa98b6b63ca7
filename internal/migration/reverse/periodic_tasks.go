package reverse

import (
	"context"

	"github.com/transload/transload/internal/migration/fence"
	"github.com/transload/transload/internal/migration/maintenance"
	"github.com/transload/transload/internal/migration/state"
)

// Start makes the source follow the cluster if current has a reverse stream. It returns the periodic tasks for session.
// After an error, those are the ones that do not need the stream. Each step has its own timeout.
func (s *Stream) Start(ctx context.Context, session fence.Session, current state.Record) ([]maintenance.PeriodicTask, error) {
	resync := &memoryResync{stream: s, session: session}
	tasks := []maintenance.PeriodicTask{{Name: "detect writes", Run: func(ctx context.Context) error { return s.detectSourceWrites(ctx, resync, current) }}}
	if current.Reverse == nil {
		return tasks, nil
	}
	fenceExtension := maintenance.PeriodicTask{Name: "extend the schema fence", Run: session.ExtendSchemaFence}
	err := runStep(ctx, func(ctx context.Context) error {
		if err := s.detectSourceRestart(ctx, session); err != nil {
			return err
		}
		return resync.forgetInterruptedSave(ctx, current)
	})
	if err == nil {
		err = resync.begin(ctx, current)
	}
	if err != nil { // Only begin tells implicit truncations from writes.
		return []maintenance.PeriodicTask{fenceExtension}, err
	}
	ctx, cancel := context.WithTimeout(ctx, fence.StepTimeout)
	defer cancel()
	// The first position must precede the first transaction of the channel.
	if err = s.advanceBinlogScan(ctx, session.Conn); err == nil {
		_, err = (&rebuilder{resync}).passRejection(ctx, current)
	}
	if err == nil {
		err = s.startChannel(ctx, session, current)
	}
	if err == nil {
		tasks = append(tasks, s.listChannelTasks(resync, current)...)
	}
	return append(tasks, fenceExtension), err
}

// runStep bounds step by fence.StepTimeout.
func runStep(ctx context.Context, step func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, fence.StepTimeout)
	defer cancel()
	return step(ctx)
}

func (s *Stream) listChannelTasks(resync *memoryResync, current state.Record) []maintenance.PeriodicTask {
	session := resync.session
	tuner := &reverseTuner{stream: s, session: session}
	var status *Status // It is nil if the measurement of this round has failed.
	return []maintenance.PeriodicTask{
		{Name: "measure the reverse stream", Run: func(ctx context.Context) (err error) {
			status, err = s.measureLag(ctx, session)
			return err
		}},
		{Name: "tune the applier", Run: func(ctx context.Context) error {
			if status == nil {
				return nil
			}
			return tuner.adaptSettings(ctx, current, status)
		}},
		{Name: "advance the binlog's pin", Run: (&positionRecorder{store: s.store, session: session}).recordPosition},
		{Name: "detect manual commits", Run: func(ctx context.Context) error { return s.advanceBinlogScan(ctx, session.Conn) }},
		{Name: "save overwritten rows", Run: func(ctx context.Context) error { return s.advanceOverwriteCheck(ctx, session) }},
		{Name: "detect unsynced commits", Run: func(ctx context.Context) error { return s.detectUnsyncedCommits(ctx, session, current) }},
		{Name: "save a differing table", Run: func(ctx context.Context) error { return resync.saveDifferingTable(ctx, current) }},
		{Name: "resync tables", Run: func(ctx context.Context) error { return resync.advance(ctx, current) }},
		{Name: "rebuild stale objects", Run: func(ctx context.Context) error {
			if status == nil {
				return nil
			}
			return (&rebuilder{resync}).advance(ctx, current, status)
		}},
		{Name: "redirect the channel", Run: func(ctx context.Context) error { return s.redirectReverseStream(ctx, session, current) }},
		{Name: "unblock the applier", Run: func(ctx context.Context) error {
			if status != nil && status.LagTransactions > 0 {
				s.endApplierBlockers(ctx, session)
			}
			return nil
		}},
		{Name: "correct local accounts", Run: func(ctx context.Context) error {
			if status == nil || status.LagTransactions > 0 {
				return nil
			}
			return s.unmarkReplicatedAccounts(ctx, session)
		}},
	}
}
