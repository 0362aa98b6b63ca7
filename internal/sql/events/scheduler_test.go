package events

import (
	"context"
	"io/fs"
	"log/slog"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/tempfile"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/commit/committest"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/txn"
)

type fixedSetting struct {
	Executor
	isOn bool
}

func (f fixedSetting) IsEventSchedulerOn(*statemachine.State) bool { return f.isOn }

func TestDispatch(t *testing.T) {
	const start = 1000
	event := &catalog.Object{Kind: catalog.ObjectEvent, Database: "d", Name: "e", Schedule: &catalog.Schedule{
		ID: 7, TimeZone: "SYSTEM", Start: start, Interval: catalog.Interval{Unit: "SECOND", Count: 1}, Status: catalog.EventEnabled,
	}}
	for _, c := range []struct {
		name string
		// change commits after the time start was dispatched, and the next dispatch is two seconds later.
		change         logentry.Transaction
		isOff          bool
		workerCount    int
		expectedRuns   []int64
		expectedCursor int64
	}{
		{name: "a failover", expectedRuns: []int64{start, start + 1, start + 2}, expectedCursor: start + 2},
		{name: "a restored backup", change: logentry.Transaction{Identity: &logentry.Identity{ClusterID: "restored"}}, expectedCursor: start + 2},
		{name: "a migration", change: logentry.Transaction{AccessPolicy: &logentry.AccessPolicy{Mode: logentry.AccessFollowing}}, expectedRuns: []int64{start}, expectedCursor: start},
		{name: "a dropped event", change: logentry.Transaction{Catalog: &catalog.Change{BaseVersion: 1, DropObjects: []catalog.ObjectKey{event.Key()}}}},
		{name: "a disabled event", expectedCursor: start, change: logentry.Transaction{
			Catalog: &catalog.Change{BaseVersion: 1, PutObjects: []*catalog.Object{ddl.ChangeEventStatus(event, catalog.EventDisabled)}},
		}},
		{name: "a stopped scheduler", isOff: true, expectedCursor: start + 2},
		{name: "a stopped scheduler of a read-only cluster", isOff: true, expectedCursor: start + 2, change: logentry.Transaction{
			AccessPolicy: &logentry.AccessPolicy{Mode: logentry.AccessReadOnly},
		}},
		{name: "too many running bodies", workerCount: maxConcurrentRuns, expectedRuns: []int64{start}, expectedCursor: start + 2},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := scheduler{executor: fixedSetting{isOn: true}, logger: slog.New(slog.DiscardHandler)}
			state := &statemachine.State{Catalog: &catalog.Catalog{}}
			commitTransaction := func(transaction logentry.Transaction) {
				next, err := state.Advance(&transaction)
				require.NoError(t, err)
				state = next
			}
			dispatchAt := func(now int64) {
				writes, err := s.planDispatch(state, now)
				require.NoError(t, err)
				commitTransaction(logentry.Transaction{Records: writes})
			}
			commitTransaction(logentry.Transaction{Catalog: &catalog.Change{PutDatabases: []*catalog.Database{{Name: "d"}}, PutObjects: []*catalog.Object{event}}})
			commitTransaction(logentry.Transaction{Identity: &logentry.Identity{ClusterID: "original"}})
			dispatchAt(start) // The first tick of a cluster only records its ID.
			dispatchAt(start)
			commitTransaction(c.change)
			s.executor, s.workers = fixedSetting{isOn: !c.isOff}, map[uint32][]worker{event.Schedule.ID: make([]worker, c.workerCount)}
			dispatchAt(start + 2)

			runs, err := readRuns(state, event)
			require.NoError(t, err)
			var times []int64
			for _, pending := range runs {
				times = append(times, pending.Time)
			}
			require.Equal(t, c.expectedRuns, times)
			progress, err := ReadProgress(state, event)
			require.NoError(t, err)
			require.Equal(t, c.expectedCursor, progress.Cursor)
		})
	}
}

// failingExecutor returns the next error of results from each run, and calls completed at the completion of the event.
type failingExecutor struct {
	fixedSetting
	results   chan error
	completed func()
}

func (e failingExecutor) RunEvent(context.Context, *catalog.Object, txn.CommitHook, bool) error {
	return <-e.results
}

func (e failingExecutor) CompleteEvent(context.Context, *catalog.Object) error {
	e.completed()
	return nil
}

func TestOneTimeEventIsRepeatedAfterAStorageFailure(t *testing.T) {
	node := committest.Start(t)
	event := &catalog.Object{Kind: catalog.ObjectEvent, Database: "d", Name: "e", Schedule: &catalog.Schedule{
		ID: 7, TimeZone: "SYSTEM", Start: time.Now().Unix(), Status: catalog.EventEnabled,
	}}
	epoch := node.WaitForEpoch(t)
	require.NoError(t, epoch.Commit(t.Context(), &logentry.Transaction{
		Catalog: &catalog.Change{BaseVersion: epoch.State().Catalog.Version, PutDatabases: []*catalog.Database{{Name: "d"}}, PutObjects: []*catalog.Object{event}},
		Records: []logentry.RecordWrite{{Name: clusterRecordName, Value: []byte(epoch.State().ClusterID)}},
	}))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	results := make(chan error, 6)
	for _, result := range []error{txn.ConvertError(commit.ErrDiskFull), txn.ConvertError(syscall.EIO), tempfile.QuotaError{}, &fs.PathError{Err: fs.ErrNotExist}, txn.ErrDeadlock, nil} {
		results <- result
	}
	close(results)
	Run(ctx, node.Pipeline, failingExecutor{fixedSetting{isOn: true}, results, cancel}, slog.New(slog.DiscardHandler))
	require.Len(t, results, 1, "as in MySQL, the deadlock ends the event")
}

func TestChangeOfTheCatalogEndsTheWaitForATick(t *testing.T) {
	epoch := committest.Start(t).WaitForEpoch(t)
	s := scheduler{epoch: epoch, schema: epoch.State().Catalog}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var group sync.WaitGroup
	group.Go(func() { s.waitForTick(ctx, time.Hour) })
	require.NoError(t, epoch.Commit(ctx, &logentry.Transaction{Catalog: &catalog.Change{BaseVersion: s.schema.Version, PutDatabases: []*catalog.Database{{Name: "d"}}}}))
	group.Wait()
	require.NoError(t, ctx.Err())
}

// blockingExecutor sends the hook of each run to hooks, and ignores the cancellation of the run until released is closed.
type blockingExecutor struct {
	fixedSetting
	hooks    chan txn.CommitHook
	released <-chan struct{}
}

func (e blockingExecutor) RunEvent(_ context.Context, _ *catalog.Object, hook txn.CommitHook, _ bool) error {
	select {
	case e.hooks <- hook:
	case <-e.released:
	}
	<-e.released
	return nil
}

func TestRunThatIgnoresItsCancellationDoesNotBlockTheNextTerm(t *testing.T) {
	node := committest.Start(t)
	event := &catalog.Object{Kind: catalog.ObjectEvent, Database: "d", Name: "e", Schedule: &catalog.Schedule{
		ID: 7, TimeZone: "SYSTEM", Start: time.Now().Unix(), Interval: catalog.Interval{Unit: "SECOND", Count: 1}, Status: catalog.EventEnabled,
	}}
	epoch := node.WaitForEpoch(t)
	require.NoError(t, epoch.Commit(t.Context(), &logentry.Transaction{Catalog: &catalog.Change{
		BaseVersion: epoch.State().Catalog.Version, PutDatabases: []*catalog.Database{{Name: "d"}}, PutObjects: []*catalog.Object{event},
	}}))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	executor := blockingExecutor{fixedSetting{isOn: true}, make(chan txn.CommitHook), ctx.Done()}
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	group.Go(func() { Run(ctx, node.Pipeline, executor, slog.New(slog.DiscardHandler)) })
	waitForRun := func(epoch *commit.Epoch) txn.CommitHook {
		for {
			select {
			case hook := <-executor.hooks:
				if _, err := hook(epoch); err == nil {
					return hook
				}
			case <-ctx.Done():
				t.Fatal("no run has started in the current term")
			}
		}
	}
	earlierHook := waitForRun(epoch)
	epoch = node.ChangeLeader(t)
	waitForRun(epoch)
	_, err := earlierHook(epoch)
	require.ErrorIs(t, err, txn.ErrLeaderChanged)
}

// stoppingExecutor turns the scheduler off in its first run.
type stoppingExecutor struct {
	Executor
	runCount int
}

func (e *stoppingExecutor) IsEventSchedulerOn(*statemachine.State) bool { return e.runCount == 0 }

func (e *stoppingExecutor) RunEvent(context.Context, *catalog.Object, txn.CommitHook, bool) error {
	e.runCount++
	return nil
}

func TestNoLateRunStartsAfterTheSchedulerIsOff(t *testing.T) {
	epoch := committest.Start(t).WaitForEpoch(t)
	event := &catalog.Object{Kind: catalog.ObjectEvent, Database: "d", Name: "e", Schedule: &catalog.Schedule{
		ID: 7, TimeZone: "SYSTEM", Start: 1000, Interval: catalog.Interval{Unit: "SECOND", Count: 1}, Status: catalog.EventEnabled,
	}}
	runs := []run{{Version: recordVersion, EventID: 7, Time: 1000}, {Version: recordVersion, EventID: 7, Time: 1001}}
	require.NoError(t, epoch.Commit(t.Context(), &logentry.Transaction{
		Catalog: &catalog.Change{BaseVersion: epoch.State().Catalog.Version, PutDatabases: []*catalog.Database{{Name: "d"}}, PutObjects: []*catalog.Object{event}},
		Records: []logentry.RecordWrite{encodeRecord(runs[0].formatName(), runs[0]), encodeRecord(runs[1].formatName(), runs[1])},
	}))
	executor := &stoppingExecutor{}
	s := scheduler{epoch: epoch, executor: executor, logger: slog.New(slog.DiscardHandler)}
	s.executeRuns(t.Context(), epoch.State().Catalog.Object(event.Kind, event.Database, event.Name), runs)
	require.Equal(t, 1, executor.runCount)
}
