// Package events runs the catalog's events on the leader.
//
// The leader dispatches a due time with one commit, which advances the event's Progress and creates a record of the run. The first
// transaction that the body commits deletes that record. Any leader executes the runs whose records exist. A run is therefore
// repeated exactly if it has changed nothing.
package events

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/txn"
)

// maxConcurrentRuns bounds the sessions of one event whose body takes longer than its interval.
const maxConcurrentRuns = 64

// storageRetryFactor times the duration of a run that storage has failed is the delay before its repetition, up to maxStorageRetryDelay.
const (
	storageRetryFactor   = 4
	maxStorageRetryDelay = 10 * time.Second
)

// Executor runs SQL for the scheduler.
type Executor interface {
	// IsEventSchedulerOn returns the variable event_scheduler in state.
	IsEventSchedulerOn(state *statemachine.State) bool
	// RunEvent executes the body of event, and calls hook before each of its commits. endsWithCommit commits a transaction that the body leaves open.
	// As in MySQL, event has the status EventDisabled in its last run.
	RunEvent(ctx context.Context, event *catalog.Object, hook txn.CommitHook, endsWithCommit bool) error
	// CompleteEvent drops or disables event, as ON COMPLETION says. It does nothing if the event has been changed.
	CompleteEvent(ctx context.Context, event *catalog.Object) error
}

// Run schedules the events in each term of leadership, until ctx ends or pipeline closes.
func Run(ctx context.Context, pipeline *commit.Pipeline, executor Executor, logger *slog.Logger) {
	// A worker that is slow to notice its cancellation delays no later term. Its hook refuses every commit there.
	var group sync.WaitGroup
	defer group.Wait()
	for ctx.Err() == nil {
		epoch, err := pipeline.WaitForEpoch(ctx)
		if err != nil {
			return
		}
		s := scheduler{epoch: epoch, executor: executor, logger: logger, workers: map[uint32][]worker{}, group: &group}
		s.runTerm(ctx)
	}
}

// scheduler belongs to one term. Its workers use only epoch, executor and logger.
type scheduler struct {
	epoch    *commit.Epoch
	executor Executor
	logger   *slog.Logger

	// events are those of schema, by ID.
	schema  *catalog.Catalog
	events  map[uint32]*catalog.Object
	workers map[uint32][]worker
	group   *sync.WaitGroup
}

// worker is a goroutine that executes runs of one event in order, or completes the event. Its context ends when it does.
type worker struct {
	ctx      context.Context
	cancel   context.CancelFunc
	database string
	runs     []run
}

func (s *scheduler) runTerm(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.epoch.Context(), cancel)()
	for ctx.Err() == nil {
		now := time.Now().Unix()
		if err := s.runTick(ctx, now); err != nil && ctx.Err() == nil && !isInterruption(err) {
			s.logger.Error("events cannot be dispatched", "error", err)
		}
		s.waitForTick(ctx, min(time.Until(time.Unix(now+1, 0)), time.Second))
	}
}

// waitForTick returns after timeout, or at a change of the catalog, whose new event may be due at once.
func (s *scheduler) waitForTick(ctx context.Context, timeout time.Duration) {
	const checkInterval = 10 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for machine := s.epoch.Machine(); poll.Sleep(ctx, checkInterval) == nil; {
		if applied := machine.State(); applied.Catalog.Version > s.schema.Version {
			return
		} else if _, err := machine.WaitForChange(ctx, applied.AppliedIndex); err != nil {
			return
		}
	}
}

func (s *scheduler) runTick(ctx context.Context, now int64) error {
	state, err := s.dispatchRuns(ctx, now)
	for errors.Is(err, catalog.ErrVersionMismatch) {
		state, err = s.dispatchRuns(ctx, now)
	}
	for _, event := range s.events {
		if err == nil && isWritable(state, event.Database) {
			err = s.startWork(ctx, state, event)
		}
	}
	return err
}

func isWritable(state *statemachine.State, database string) bool {
	return state.AccessPolicy.GetMode(database) == logentry.AccessOpen
}

// dispatchRuns returns the state with the runs that are due at now.
func (s *scheduler) dispatchRuns(ctx context.Context, now int64) (*statemachine.State, error) {
	// The state is read afterward, so that it has every commit of the workers that have ended.
	s.removeEndedWorkers()
	state := s.epoch.State()
	writes, err := s.planDispatch(state, now)
	if err != nil || len(writes) == 0 {
		return state, err
	}
	transaction := &logentry.Transaction{Records: writes, Conditions: logentry.Conditions{CatalogVersion: &state.Catalog.Version}}
	if err := s.epoch.Commit(ctx, transaction); err != nil {
		return nil, err
	}
	return state.Advance(transaction)
}

// removeEndedWorkers also cancels those whose database has stopped accepting writes, because the source may take over.
func (s *scheduler) removeEndedWorkers() {
	for id, workers := range s.workers {
		workers = slices.DeleteFunc(workers, func(w worker) bool { return w.ctx.Err() != nil })
		for _, w := range workers {
			if !isWritable(s.epoch.State(), w.database) {
				w.cancel()
			}
		}
		if s.workers[id] = workers; len(workers) == 0 {
			delete(s.workers, id)
		}
	}
}

func (s *scheduler) planDispatch(state *statemachine.State, now int64) ([]logentry.RecordWrite, error) {
	if s.schema != state.Catalog {
		s.schema, s.events = state.Catalog, map[uint32]*catalog.Object{}
		for _, event := range state.Catalog.ListEvents() {
			s.events[event.Schedule.ID] = event
		}
	}
	if string(state.Record(clusterRecordName)) != state.ClusterID {
		// The cluster is new, or restored from a backup. The original may have run any time until now.
		lastSkippedTime := now
		if state.Record(clusterRecordName) == nil {
			lastSkippedTime--
		}
		writes, err := SkipUntil(state, lastSkippedTime, func(string) bool { return true })
		return append(writes, logentry.RecordWrite{Name: clusterRecordName, Value: []byte(state.ClusterID)}), err
	}
	writes := listObsoleteRecords(state, s.events)
	for _, event := range s.events {
		eventWrites, err := s.planEventDispatch(state, event, now)
		if writes = append(writes, eventWrites...); err != nil {
			return nil, err
		}
	}
	return writes, nil
}

func (s *scheduler) planEventDispatch(state *statemachine.State, event *catalog.Object, now int64) (writes []logentry.RecordWrite, err error) {
	isOn, runningCount := s.executor.IsEventSchedulerOn(state), len(s.workers[event.Schedule.ID])
	mode := state.AccessPolicy.GetMode(event.Database)
	switch {
	case event.Schedule.Status != catalog.EventEnabled:
		return listRunDeletions(state, event), nil
	case mode != logentry.AccessOpen && (isOn || mode != logentry.AccessReadOnly), !isOn && !event.Schedule.IsRecurring():
		return nil, nil // A one-time event waits for the scheduler, while a recurring one skips its times.
	case !isOn:
		writes = listRunDeletions(state, event)
	}
	progress, err := ReadProgress(state, event)
	times, hasMissed := listDueTimes(event.Schedule, progress.Cursor, now)
	if err != nil || len(times) == 0 && !hasMissed {
		return writes, err
	}
	if isOn && (hasMissed || runningCount >= maxConcurrentRuns) {
		s.logger.Warn("scheduled times of an event are skipped", "event", describeEvent(event), "is_too_late", hasMissed, "running_count", runningCount)
	}
	for i := 0; i < len(times) && isOn && runningCount < maxConcurrentRuns; i++ {
		due := run{Version: recordVersion, EventID: event.Schedule.ID, Time: times[i]}
		writes, progress.LastExecuted = append(writes, encodeRecord(due.formatName(), due)), now
	}
	progress.Cursor = now
	return append(writes, progress.Encode(event)), nil
}

func describeEvent(event *catalog.Object) string {
	return catalog.QuoteQualifiedName(event.Database, event.Name)
}

// startWork starts one worker for the runs of event that have none, or for its completion.
func (s *scheduler) startWork(ctx context.Context, state *statemachine.State, event *catalog.Object) error {
	workers := s.workers[event.Schedule.ID]
	runs, err := readRuns(state, event)
	if err != nil {
		return err
	}
	runs = slices.DeleteFunc(runs, func(pending run) bool {
		return slices.ContainsFunc(workers, func(w worker) bool { return slices.Contains(w.runs, pending) })
	})
	progress, err := ReadProgress(state, event)
	switch {
	case err != nil:
	case len(runs) > 0 && !s.executor.IsEventSchedulerOn(state): // The interrupted run of a one-time event waits.
	case len(runs) > 0:
		s.startWorker(ctx, event, runs, func(ctx context.Context) { s.executeRuns(ctx, event, runs) })
	case len(workers) == 0 && event.Schedule.Status == catalog.EventEnabled && !HasRemainingRuns(state, event, progress):
		s.startWorker(ctx, event, nil, func(ctx context.Context) { s.completeEvent(ctx, event) })
	}
	return err
}

func (s *scheduler) startWorker(ctx context.Context, event *catalog.Object, runs []run, work func(context.Context)) {
	lifetime, endLifetime := context.WithCancel(context.Background())
	ctx, cancel := context.WithCancel(ctx)
	s.workers[event.Schedule.ID] = append(s.workers[event.Schedule.ID], worker{lifetime, cancel, event.Database, runs})
	s.group.Go(func() {
		defer endLifetime()
		defer cancel()
		work(ctx)
	})
}

// executeRuns stops at a run that must be repeated, when the definition of event changes, and when the scheduler is off.
// The next tick finds the remaining runs.
func (s *scheduler) executeRuns(ctx context.Context, event *catalog.Object, runs []run) {
	for _, current := range runs {
		state := s.epoch.State()
		if state.Catalog.Object(event.Kind, event.Database, event.Name) != event || state.Record(current.formatName()) == nil ||
			!s.executor.IsEventSchedulerOn(state) || s.executeRun(ctx, event, current) != nil {
			return
		}
	}
}

// executeRun returns nil if the run has ended, even with an error of its body.
func (s *scheduler) executeRun(ctx context.Context, event *catalog.Object, current run) error {
	name := current.formatName()
	deleteRecord := func(epoch *commit.Epoch) ([]logentry.RecordWrite, error) {
		if epoch != s.epoch { // Another leader may have executed the run in between.
			return nil, txn.ErrLeaderChanged
		}
		if epoch.State().Record(name) == nil {
			return nil, nil
		}
		return []logentry.RecordWrite{{Name: name}}, nil
	}
	// MySQL 8 drops an event in the session of its last run, which commits implicitly.
	_, hasLaterTime := findNextTime(event.Schedule, current.Time)
	endsWithCommit := !hasLaterTime && !event.Schedule.IsPreserved
	definition, startedAt := event, time.Now()
	if !hasLaterTime {
		event = ddl.ChangeEventStatus(event, catalog.EventDisabled)
	}
	err := s.executor.RunEvent(ctx, event, deleteRecord, endsWithCommit)
	if err != nil {
		s.logger.Warn("event failed", "event", describeEvent(event), "scheduled_time", time.Unix(current.Time, 0).UTC(), "error", describeFailure(err))
	}
	// A handler of the body may have caught the refusal of a write.
	if ctx.Err() != nil || isInterruption(err) || !isWritable(s.epoch.State(), event.Database) {
		return errInterrupted
	}
	isTooLate := event.Schedule.IsRecurring() && current.Time < time.Now().Unix()-catchUpSeconds
	if (txn.IsStorageFailure(err) || txn.IsTemporaryFileFailure(err)) && !isTooLate && s.epoch.State().Record(name) != nil {
		_ = poll.Sleep(ctx, min(storageRetryFactor*time.Since(startedAt), maxStorageRetryDelay))
		return errInterrupted
	}
	// MySQL drops the event even if it has got a new schedule meanwhile.
	if altered := s.epoch.State().Catalog.Object(event.Kind, event.Database, event.Name); endsWithCommit && altered != nil && altered != definition &&
		altered.Schedule.ID == event.Schedule.ID {
		s.completeEvent(ctx, altered)
	}
	writes, err := deleteRecord(s.epoch)
	if len(writes) == 0 {
		return err
	}
	return s.epoch.Commit(ctx, &logentry.Transaction{Records: writes})
}

var errInterrupted = errors.New("the run of the event was interrupted")

// isInterruption reports whether err comes from a loss of leadership instead of from a statement.
func isInterruption(err error) bool {
	return slices.ContainsFunc([]error{commit.ErrNotLeader, commit.ErrNoQuorum, commit.ErrOutcomeUnknown, txn.ErrLeaderChanged, txn.ErrOutcomeUnknown},
		func(target error) bool { return errors.Is(err, target) })
}

func (s *scheduler) completeEvent(ctx context.Context, event *catalog.Object) {
	const retryDelay = time.Minute
	if err := s.executor.CompleteEvent(ctx, event); err != nil && ctx.Err() == nil {
		s.logger.Warn("an event without further times stays enabled", "event", describeEvent(event), "error", err)
		_ = poll.Sleep(ctx, retryDelay)
	}
}

// describeFailure omits the message of an SQL error, which may quote a literal or a value of a row.
func describeFailure(err error) string {
	if failure, isSQLError := sqlerror.As(err); isSQLError {
		return fmt.Sprintf("%d (%s)", failure.Number, failure.SQLState)
	}
	return err.Error()
}
