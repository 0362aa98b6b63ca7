package cutover

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/fence"
	"github.com/transload/transload/internal/migration/recordstore"
	"github.com/transload/transload/internal/migration/reverse"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/standby"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/migration/stream"
	"github.com/transload/transload/internal/migration/switchover"
	"github.com/transload/transload/internal/migration/unlogged"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/server/proxy"
	"github.com/transload/transload/internal/store/logentry"
)

// switchLeader implements switchover.Leader for one run of a phase.
type switchLeader struct {
	*recordstore.Store
	coordinator *Coordinator
	// freezeStart is set by the first try to fence the source, so that the reported freeze includes retries.
	freezeStart time.Time
	longWrites  fence.LongWriteWaiter
}

func (l *switchLeader) OpenSession(ctx context.Context, current state.Record) (switchover.Session, error) {
	l.coordinator.store.Epoch.BeginFreezeStall()
	conn, err := l.coordinator.spareConnections.connect(ctx, current.Source)
	if err != nil {
		if source.IsConnectionLimit(err) && current.IsUnfencingSource() && l.coordinator.connectionLimitAttemptNumber.Swap(current.AttemptNumber) != current.AttemptNumber {
			go l.coordinator.config.ReconcileTasks() // A concurrent call may be waiting for this task.
		}
		return nil, err
	}
	l.coordinator.store.Epoch.EndFreezeStall()
	session, err := fence.StartSession(ctx, l.Store, conn, current)
	if err != nil {
		return nil, err
	}
	l.coordinator.connectedAttemptNumber.Store(current.AttemptNumber)
	// The address may have moved since the checks. The comparisons and the proxied connections belong to one server.
	if current.Phase == state.PhaseCuttingOver || current.Phase == state.PhaseRollingBack {
		if err := l.coordinator.config.Identity.IdentifySource(ctx, conn, current.Source.Address); err != nil {
			session.Close()
			return nil, err
		}
	}
	return &switchSession{Session: session, leader: l, current: current}, nil
}

func (l *switchLeader) RetryUntilTimeout(ctx context.Context, attempt *state.Attempt, run func(context.Context) error) error {
	ctx, cancel := context.WithTimeoutCause(ctx, min(time.Until(attempt.Deadline), attempt.Timeout), fmt.Errorf("timeout of %s expired", attempt.Timeout))
	defer cancel()
	if current, err := l.Read(); err == nil {
		defer poll.StartGoroutine(ctx, func(ctx context.Context) { l.coordinator.monitorFreezeStall(ctx, current.Source) })()
	}
	return poll.Retry(ctx, func(err error) bool {
		l.Logger.Warn("a step of the attempt has failed", "error", err)
		return stream.IsTransient(err)
	}, run)
}

func (l *switchLeader) ReadSchedulerChange(current state.Record) *bool {
	applied := l.Machine.State()
	if _, hasChanged := reverse.ListChangedSettings(current.Reverse, applied)[reverse.EventSchedulerVariable]; !hasChanged {
		return nil
	}
	return new(l.coordinator.config.Engine.IsEventSchedulerOn(applied))
}

func (l *switchLeader) MaintainOldSource(ctx context.Context, current state.Record) error {
	return l.coordinator.runCompletedPhase(ctx, current)
}

func (l *switchLeader) CleanUpSource(ctx context.Context, current state.Record) error {
	return l.coordinator.runCleanup(ctx, current)
}

// switchSession implements switchover.Session.
type switchSession struct {
	fence.Session
	leader  *switchLeader
	current state.Record
	// snapshot is set by DrainStream.
	snapshot unlogged.Snapshot
	// The ends of the steps of a cutover's freeze are only logged.
	fenceEnd, handoverEnd, drainEnd, countersEnd time.Time
	counterCount                                 int
	// lastEventTime is set by RestoreEvents in a rollback.
	lastEventTime int64
}

func (s *switchSession) StopWrites(ctx context.Context) error {
	current := s.current
	if err := s.DrainEvents(ctx, current); err != nil {
		return err
	}
	if err := s.DisableSourceEvents(ctx, current); err != nil {
		return err
	}
	if isRetry := !s.leader.freezeStart.IsZero(); isRetry && !current.Fence.IsExternal {
		if err := s.leader.longWrites.WaitForFenceChance(ctx, s.Conn); err != nil {
			return err
		}
	}
	request := proxy.DrainRequest{AttemptNumber: current.AttemptNumber, IsCommitted: true}
	drainedNodes, areAllDrained := s.leader.coordinator.config.Proxies.Drain(ctx, current, request, func() {
		_ = s.EndDirectBlockers(ctx, current) // After a failure, the fence interrupts the waiting write.
	})
	failpoint.Trigger("cutover-before-fence")
	if s.leader.freezeStart.IsZero() {
		s.leader.freezeStart = time.Now()
	}
	if err := s.Apply(ctx, current); err != nil {
		return err
	}
	failpoint.Trigger("cutover-after-fence")
	s.fenceEnd = time.Now()
	if current.HasUsedProxy || !areAllDrained {
		return s.EndUndrainedSessions(ctx, current.Source.User, drainedNodes, areAllDrained)
	}
	return nil
}

func (s *switchSession) DrainStream(ctx context.Context, final gtid.Set) (err error) {
	c := s.leader.coordinator
	if prepared := c.preparedSnapshot.Load(); prepared != nil {
		s.snapshot = *prepared
	}
	// The proof for the counters takes longest, so it overlaps the drain. Any error shows again on the session.
	schema := c.store.Machine.State().Catalog
	var concurrentRead errgroup.Group
	readContext, cancelRead := context.WithCancel(ctx)
	defer cancelRead()
	concurrentRead.Go(func() error { return s.updateCountersOnNewConnection(readContext, schema) })
	if err = s.readAndDrain(ctx, final); err != nil {
		cancelRead()
	}
	if readError, latest := concurrentRead.Wait(), c.store.Machine.State().Catalog; err == nil && (readError != nil || latest.Version != schema.Version) {
		s.counterCount, err = s.snapshot.Counters.Update(ctx, s.Conn, s.current.Selection, latest)
	}
	if s.countersEnd = time.Now(); err == nil {
		c.releasedLockNames, err = s.EndNamedLockHolders(ctx, s.current)
	}
	return err
}

func (s *switchSession) updateCountersOnNewConnection(ctx context.Context, schema *catalog.Catalog) error {
	conn, err := s.leader.coordinator.spareConnections.connect(ctx, s.current.Source)
	if err != nil {
		return err
	}
	defer conn.Close()
	if err = conn.Execute(ctx, "SET SESSION lock_wait_timeout = 1", source.DisableStatisticsCache); err == nil {
		s.counterCount, err = s.snapshot.Counters.Update(ctx, conn, s.current.Selection, schema)
	}
	return err
}

func (s *switchSession) readAndDrain(ctx context.Context, final gtid.Set) error {
	c := s.leader.coordinator
	if err := c.readServerState(ctx, s.Conn, s.current, &s.snapshot); err != nil {
		return err
	}
	if err := s.snapshot.ReadEvents(ctx, s.Conn, standby.ReadEventHandovers); err != nil {
		return err
	}
	s.handoverEnd = time.Now()
	err := c.drainStream(ctx, s.Session, s.current, final)
	s.drainEnd = time.Now()
	return err
}

func (s *switchSession) CompleteCutover(ctx context.Context, final gtid.Set) error {
	c, freezeStart := s.leader.coordinator, s.leader.freezeStart
	if err := c.commitAtFinalSet(ctx, s.Session, final, func(final gtid.Set) error { return c.commitCutover(s.current, final, &s.snapshot) }); err != nil {
		return err
	}
	c.freezeDuration.Store(int64(time.Since(freezeStart)))
	c.store.Logger.Info("write freeze ended", "fence", s.fenceEnd.Sub(freezeStart), "handover", s.handoverEnd.Sub(s.fenceEnd),
		"drain", s.drainEnd.Sub(s.handoverEnd), "counters", s.countersEnd.Sub(s.drainEnd), "counter_count", s.counterCount, "commit", time.Since(s.countersEnd))
	failpoint.Trigger("cutover-after-enable")
	return nil
}

func (s *switchSession) DrainReverseStream(ctx context.Context) error {
	c := s.leader.coordinator
	if err := c.config.Reverse.Drain(ctx, s.Session, s.current); err != nil {
		return err
	}
	return c.config.Comparer.CheckTablesInFreeze(ctx, s.current)
}

func (s *switchSession) CopySettings(ctx context.Context) ([]string, error) {
	return reverse.CopyChangedSettings(ctx, s.Session, reverse.ListChangedSettings(s.current.Reverse, s.leader.Machine.State()))
}

func (s *switchSession) EndReverseStream(ctx context.Context) error {
	return reverse.EndReverseStream(ctx, s.Session, s.current.Attempt.OriginalValues)
}

func (s *switchSession) LiftFenceUntilRestart(ctx context.Context) error {
	// The operator lifts an external fence once this phase has ended, and the source's scheduler runs all the time.
	if s.current.Fence.IsExternal && s.current.Phase == state.PhaseRestoringSource {
		_, lastTime, err := fence.ListEventRestorations(ctx, s.Conn, s.leader.Machine.State(), s.current)
		if err == nil {
			err = s.WaitForClock(ctx, lastTime)
		}
		if err != nil {
			return err
		}
	}
	return s.LiftWithoutEvents(ctx, s.current)
}

func (s *switchSession) LiftFence(ctx context.Context) error {
	return s.Lift(ctx, s.current, fence.Permanently)
}

func (s *switchSession) DisableEndedEvents(ctx context.Context) error {
	return s.Session.DisableEndedEvents(ctx, s.leader.Machine.State(), s.current)
}

func (s *switchSession) RestoreEvents(ctx context.Context) (warnings []string, err error) {
	if s.current.Phase == state.PhaseUnfencing {
		return s.EnableSourceEvents(ctx, s.current)
	}
	warnings, s.lastEventTime, err = s.Session.RestoreEvents(ctx, s.leader.Machine.State(), s.current)
	return warnings, err
}

func (s *switchSession) ResumeEvents(ctx context.Context) (warnings []string, writes []logentry.RecordWrite, err error) {
	isRollback := s.current.Phase == state.PhaseRolledBack
	if isRollback {
		if err := s.WaitForClock(ctx, s.lastEventTime); err != nil {
			return nil, nil, err
		}
	}
	if warnings, err = s.ResumeSourceEvents(ctx, s.current); err == nil && (isRollback || !s.current.Fence.WasSuperReadOnly) {
		writes, err = s.SkipUnrecordedEventRuns(ctx, s.leader.Machine.State(), s.current)
	}
	return warnings, writes, err
}
