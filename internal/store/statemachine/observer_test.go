package statemachine_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// laggingMachine has flushed a whole script, while its observer is blocked in the transaction after entry 3.
type laggingMachine struct {
	*statemachine.Machine
	script    *script
	fs        *vfs.MemFS
	observer  *countingObserver
	readCount atomic.Int64
}

func openLaggingMachine(t *testing.T) *laggingMachine {
	s := newScript(t, 11, 40)
	m := &laggingMachine{script: s, fs: s.cloneFS(), observer: &countingObserver{script: s}}
	options := statemachine.Options{Observer: m.observer, ReadLog: func(ctx context.Context, firstIndex, lastIndex uint64) ([]logentry.Entry, error) {
		m.readCount.Add(1)
		return s.newLogReader(0)(ctx, firstIndex, lastIndex)
	}}
	m.Machine = openMachine(t, m.fs, options)
	require.NoError(t, errors.Join(m.Apply(s.entries[:3]), m.WaitForObserver(t.Context()), m.Close()))
	m.Machine = openMachine(t, m.fs, options)
	m.observer.blocker.Lock()
	for entry := range slices.Chunk(s.entries, 1) {
		require.NoError(t, m.Apply(entry))
	}
	require.NoError(t, m.Flush())
	require.EqualValues(t, len(s.entries), m.DurableIndex())
	require.Less(t, m.GetCompactableIndex(), uint64(6))
	require.Less(t, m.GetObservedState().AppliedIndex, uint64(6))
	require.Positive(t, m.MeasureObserverBacklog())
	return m
}

// cutPower returns the disk of the lagging machine, and closes it.
func (m *laggingMachine) cutPower(t *testing.T) (image crashImage) {
	image = crashImage{description: "behind a blocked observer", hasObserver: true, compactedIndex: m.GetCompactableIndex(), durableIndex: m.DurableIndex()}
	image.fs, image.syncedCount = m.fs.CrashClone(vfs.CrashCloneCfg{}), m.observer.syncedCount.Load()
	m.observer.blocker.Unlock()
	require.NoError(t, m.Close())
	return image
}

func TestBlockedObserverDelaysNoApplyAndCatchesUpFromTheLog(t *testing.T) {
	m := openLaggingMachine(t)
	defer m.Close()
	m.observer.blocker.Unlock()
	require.NoError(t, m.WaitForObserver(t.Context()))
	require.Equal(t, m.State().ClientTransactionCount, m.observer.observedCount.Load())
	require.Positive(t, m.readCount.Load(), "the backlog exceeds the memory limit")
	require.NoError(t, poll.WaitUntil(t.Context(), func() error {
		if m.GetCompactableIndex() < m.DurableIndex() || m.MeasureObserverBacklog() > 0 {
			return errors.New("the log is still retained")
		}
		return nil
	}))
	require.Equal(t, m.State().ClientTransactionCount, m.observer.syncedCount.Load())
}

func TestApplyWaitsWhileTheObserversBacklogExceedsItsLimit(t *testing.T) {
	s, random := &script{fs: vfs.NewCrashableMem()}, rand.New(rand.NewPCG(1, 1))
	// The backlog counts the declared sizes. The first transaction is being observed, and the next two exceed 8 GiB together.
	for _, size := range []int64{20 << 30, 5 << 30, 5 << 30} {
		file := s.writeFile(t, 2, random)
		file.Size = size
		s.entries = append(s.entries, newEntry(t, uint64(len(s.entries)+1), &logentry.Transaction{Origin: logentry.OriginClient, Files: []logentry.FileReference{file}}))
	}
	observer := &gatedObserver{countingObserver: &countingObserver{script: s}, permits: make(chan struct{})}
	machine := openMachine(t, s.fs, statemachine.Options{Observer: observer, ReadLog: s.newLogReader(0)})
	defer machine.Close()
	defer close(observer.permits)
	require.NoError(t, machine.Apply(s.entries[:2]))

	applied := make(chan error, 1)
	go func() { applied <- machine.Apply(s.entries) }()
	_, err := machine.WaitForChange(t.Context(), 2)
	require.NoError(t, err)
	require.Never(t, func() bool { return len(applied) > 0 }, 100*time.Millisecond, 10*time.Millisecond)
	observer.permits <- struct{}{}
	require.NoError(t, <-applied)
	require.EqualValues(t, 1, machine.GetObservedState().AppliedIndex)
}

// gatedObserver takes a permit for each transaction.
type gatedObserver struct {
	*countingObserver
	permits chan struct{}
}

func (o *gatedObserver) Observe(*logentry.Transaction, *statemachine.State, *statemachine.State) error {
	<-o.permits
	return nil
}

func TestObserverResumesWithEarlierCatalogsAfterAPowerLoss(t *testing.T) {
	m := openLaggingMachine(t)
	image := m.cutPower(t)
	require.Less(t, image.syncedCount, m.State().ClientTransactionCount)
	checkRecovery(t, m.script, image)

	// Close leaves the backlog in the log.
	image.fs, image.syncedCount = m.fs, m.observer.syncedCount.Load()
	checkRecovery(t, m.script, image)
}

func TestObserverSkipsToTheAppliedStateIfItsInputIsLost(t *testing.T) {
	m := openLaggingMachine(t)
	image := m.cutPower(t)
	for name, compactedIndex := range map[string]uint64{"log": 20, "resume point": 0} {
		disk, observer := image.fs.CrashClone(vfs.CrashCloneCfg{}), &countingObserver{script: m.script}
		if compactedIndex == 0 {
			file, err := disk.OpenReadWrite(stateDirectory+"/binlog-resume-point", vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte("corrupt"), 30)
			require.NoError(t, errors.Join(err, file.Close()))
		}
		machine := openMachine(t, disk, statemachine.Options{Observer: observer, ReadLog: m.script.newLogReader(compactedIndex)})
		require.NoError(t, machine.WaitForObserver(t.Context()))
		require.Equal(t, machine.State().ClientTransactionCount, observer.restoredCount.Load(), name)
		require.NoError(t, machine.Close())
	}
}

func TestObserverSkipsATransactionWhoseRowFileIsLost(t *testing.T) {
	s := newScript(t, 12, 3)
	observer := &countingObserver{script: s}
	machine := openMachine(t, s.fs, statemachine.Options{Observer: observer})
	defer machine.Close()
	large := &logentry.Transaction{Origin: logentry.OriginClient, Files: []logentry.FileReference{{ID: "/missing.sst"}}, RowFiles: &logentry.RowFiles{FileCount: 1}}
	require.NoError(t, machine.Apply(append(s.entries, newEntry(t, 4, large))))
	require.EqualValues(t, 3, observer.restoredCount.Load())
}

func TestSnapshotInstallationFollowsTheObserversBacklog(t *testing.T) {
	m := openLaggingMachine(t)
	defer m.Close()
	source := openMachine(t, m.script.fs, statemachine.Options{})
	require.NoError(t, source.Apply(append(m.script.entries, newEntry(t, 41, &logentry.Transaction{Origin: logentry.OriginClient}))))
	_, _, _, err := source.Checkpoint("/checkpoint")
	require.NoError(t, errors.Join(err, source.Close()))
	_, err = vfs.Clone(m.script.fs, m.fs, "/checkpoint", "/checkpoint")
	require.NoError(t, err)

	installed := make(chan error)
	go func() { installed <- m.Install("/checkpoint") }()
	state, err := m.WaitForChange(t.Context(), 40)
	require.NoError(t, err)
	m.observer.blocker.Unlock()
	require.NoError(t, <-installed)
	require.Positive(t, m.readCount.Load())
	require.Equal(t, state.ClientTransactionCount, m.observer.restoredCount.Load())
	require.EqualValues(t, 41, m.GetCompactableIndex())
}
