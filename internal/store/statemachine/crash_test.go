package statemachine_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/store/statemachine"
)

// crashImage is what a power loss before one file operation leaves on disk.
type crashImage struct {
	description string
	fs          *vfs.MemFS
	// durableIndex is what the machine had promised, and syncedCount what the observer had synced.
	durableIndex, syncedCount uint64
	// compactedIndex is what the machine had released of the log.
	compactedIndex uint64
	hasObserver    bool
}

// crashRecorder takes crash images before each operation that changes the file system.
type crashRecorder struct {
	fs             *vfs.MemFS
	observer       countingObserver
	durableIndex   atomic.Uint64
	compactedIndex atomic.Uint64
	isEnabled      atomic.Bool

	mutex  sync.Mutex
	random *rand.Rand
	images []crashImage
}

// serialLinkFS keeps Link from running during CrashClone. MemFS.Link takes a read lock twice, which
// deadlocks with the clone's write lock.
type serialLinkFS struct {
	vfs.FS
	mutex *sync.Mutex
}

func (fs *serialLinkFS) Link(oldName, newName string) error {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	return fs.FS.Link(oldName, newName)
}

func newCrashRecorder(fs *vfs.MemFS) (*crashRecorder, vfs.FS) {
	r := &crashRecorder{fs: fs, random: rand.New(rand.NewPCG(3, 4))}
	return r, errorfs.Wrap(&serialLinkFS{fs, &r.mutex}, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && operation.Kind != errorfs.OpFileClose && r.isEnabled.Load() {
			r.takeImages(fmt.Sprintf("operation %d on %s", operation.Kind, operation.Path))
		}
		return nil
	}))
}

func (r *crashRecorder) takeImages(description string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, percent := range []int{0, 50, 100} {
		image := crashImage{description: fmt.Sprintf("before %s with %d%% of unsynced data", description, percent), durableIndex: r.durableIndex.Load()}
		image.compactedIndex, image.hasObserver = r.compactedIndex.Load(), r.observer.script != nil
		image.fs = r.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: r.random})
		image.syncedCount = r.observer.syncedCount.Load()
		r.images = append(r.images, image)
	}
}

// checkRecovery requires that fs holds exactly the state at its own applied index, and that the rest
// of the log leads to the final state. It returns the recovered state.
func checkRecovery(t *testing.T, s *script, image crashImage) *statemachine.State {
	t.Helper()
	observer := &countingObserver{script: s}
	machine := openMachine(t, image.fs, statemachine.Options{Observer: observer, ReadLog: s.newLogReader(image.compactedIndex)})
	state := machine.State()
	if image.hasObserver {
		require.NoError(t, machine.WaitForObserver(t.Context()))
		require.LessOrEqual(t, observer.restoredCount.Load(), image.syncedCount, "the observer lost transactions %s", image.description)
		require.Equal(t, state.ClientTransactionCount, observer.observedCount.Load(), image.description)
	}
	require.GreaterOrEqual(t, state.AppliedIndex, image.durableIndex, image.description)
	require.Equal(t, s.hashes[state.AppliedIndex], computeHash(t, machine), image.description)
	require.NoError(t, machine.Apply(s.entries), image.description)
	require.Equal(t, s.hashes[len(s.entries)], computeHash(t, machine), image.description)
	require.NoError(t, machine.Close())
	return state
}

func TestCrashAtEveryStepOfApplyAndIngestLeavesAPrefixOfTheLog(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 16)
	recorder, fs := newCrashRecorder(s.cloneFS())
	recorder.isEnabled.Store(true)
	recorder.observer.script = s
	options := statemachine.Options{Observer: &recorder.observer, ReadLog: s.newLogReader(0)}
	machine := openMachine(t, fs, options)
	for entries := range slices.Chunk(s.entries, 3) {
		require.NoError(t, machine.Apply(entries))
		recorder.durableIndex.Store(machine.DurableIndex())
		recorder.compactedIndex.Store(machine.GetCompactableIndex())
		recorder.takeImages("the next apply")
		if machine.State().AppliedIndex == 9 {
			require.NoError(t, machine.Close())
			machine = openMachine(t, fs, options)
		}
	}
	require.NoError(t, machine.Flush())
	require.EqualValues(t, len(s.entries), machine.DurableIndex())
	recorder.durableIndex.Store(machine.DurableIndex())
	recorder.takeImages("close")
	require.NoError(t, machine.Close())

	recoveredIndexes := map[uint64]bool{}
	for _, image := range recorder.images {
		recoveredIndexes[checkRecovery(t, s, image).AppliedIndex] = true
	}
	require.GreaterOrEqual(t, len(recoveredIndexes), 6)
	t.Logf("%d crash images recovered to %d distinct indexes", len(recorder.images), len(recoveredIndexes))
}

func TestCrashAtEveryStepOfInstallLeavesTheOldOrTheNewState(t *testing.T) {
	t.Parallel()
	const oldIndex, newIndex = 3, 11
	s := newScript(t, 2, 12)
	source := openMachine(t, s.fs, statemachine.Options{})
	require.NoError(t, source.Apply(s.entries[:newIndex]))
	index, _, configuration, err := source.Checkpoint("/checkpoint")
	require.NoError(t, err)
	require.EqualValues(t, newIndex, index, "the checkpoint lacks unflushed entries")
	require.Equal(t, "8", string(configuration))
	require.NoError(t, source.Close())

	memory := s.cloneFS()
	require.NoError(t, memory.RemoveAll(stateDirectory))
	recorder, fs := newCrashRecorder(memory)
	machine := openMachine(t, fs, statemachine.Options{})
	require.NoError(t, machine.Apply(s.entries[:oldIndex]))
	require.NoError(t, machine.Flush())
	recorder.durableIndex.Store(oldIndex)
	oldView := machine.View()

	recorder.isEnabled.Store(true)
	require.NoError(t, machine.Install("/checkpoint"))
	recorder.durableIndex.Store(newIndex)
	recorder.takeImages("the removal of the checkpoint")
	require.NoError(t, fs.RemoveAll("/checkpoint"))
	oldHash, err := oldView.ComputeHash(t.Context())
	require.NoError(t, err)
	require.Equal(t, s.hashes[oldIndex], oldHash, "an open view changed")
	oldView.Close()
	require.Equal(t, s.hashes[newIndex], computeHash(t, machine))
	require.NoError(t, machine.Close())
	_, err = memory.Stat(stateDirectory + "/generation-1")
	require.Error(t, err, "the old generation remains")

	recoveredIndexes := map[uint64]bool{}
	for _, image := range recorder.images {
		recoveredIndexes[checkRecovery(t, s, image).AppliedIndex] = true
	}
	require.Equal(t, map[uint64]bool{oldIndex: true, newIndex: true}, recoveredIndexes)
	t.Logf("%d crash images", len(recorder.images))
}

// A failed write or sync at any step must stop the machine before it promises that the step is durable.
func TestFailedWriteStopsTheMachineAndLosesNothing(t *testing.T) {
	t.Parallel()
	s := newScript(t, 3, 8)
	for name, fault := range map[string]struct {
		kinds []errorfs.OpKind
		err   error
	}{
		"full disk":    {[]errorfs.OpKind{errorfs.OpCreate, errorfs.OpFileWrite}, syscall.ENOSPC},
		"failed fsync": {[]errorfs.OpKind{errorfs.OpFileSync, errorfs.OpFileSyncData}, syscall.EIO},
	} {
		t.Run(name, func(t *testing.T) {
			for faultNumber := int64(1); ; faultNumber++ {
				var operationCount atomic.Int64
				operationCount.Store(-1 << 32)
				memory := s.cloneFS()
				var cloneMutex sync.Mutex
				fs := errorfs.Wrap(&serialLinkFS{memory, &cloneMutex}, errorfs.InjectorFunc(func(operation errorfs.Op) error {
					if slices.Contains(fault.kinds, operation.Kind) && operationCount.Add(1) == faultNumber {
						return fault.err
					}
					return nil
				}))
				failure, finished := make(chan error, 1), make(chan error, 1)
				machine := openMachine(t, fs, statemachine.Options{OnFailure: func(err error) { failure <- err }})
				operationCount.Store(0)
				var durableIndex atomic.Uint64
				go func() {
					err := machine.Apply(s.entries)
					if err == nil {
						err = machine.Flush()
					}
					durableIndex.Store(machine.DurableIndex())
					finished <- err
				}()
				var err error
				select {
				case err = <-failure:
				case err = <-finished:
					if err == nil && operationCount.Swap(-1<<32) < faultNumber {
						require.Greater(t, faultNumber, int64(10))
						require.NoError(t, machine.Close())
						return
					}
					// The fault may have hit a compaction, which reports it later.
					err = <-failure
				}
				require.ErrorContains(t, err, fault.err.Error())
				require.ErrorContains(t, err, "this node stops")
				_, _, err = machine.View().Get(nil, getKey(3, 0))
				require.Error(t, err, "a stopped machine answered a read")
				cloneMutex.Lock()
				image := crashImage{description: fmt.Sprint("fault ", faultNumber), durableIndex: durableIndex.Load(), fs: memory.CrashClone(vfs.CrashCloneCfg{})}
				cloneMutex.Unlock()
				checkRecovery(t, s, image)
			}
		})
	}
}

func TestCorruptFileStopsTheMachineInsteadOfAnswering(t *testing.T) {
	t.Parallel()
	s := newScript(t, 4, 3)
	machine := openMachine(t, s.fs, statemachine.Options{})
	require.NoError(t, machine.Apply(s.entries))
	require.NoError(t, machine.Close())

	directory, corruptedCount := stateDirectory+"/generation-1/", 0
	names, err := s.fs.List(directory)
	require.NoError(t, err)
	for _, name := range names {
		info, err := s.fs.Stat(directory + name)
		require.NoError(t, err)
		if info.Size() > 16<<10 && !strings.HasPrefix(name, "MANIFEST") {
			file, err := s.fs.OpenReadWrite(directory+name, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte("corrupt"), 5000)
			require.NoError(t, err)
			require.NoError(t, file.Close())
			corruptedCount++
		}
	}
	require.Positive(t, corruptedCount)

	failure := make(chan error, 1)
	machine = openMachine(t, s.fs, statemachine.Options{OnFailure: func(err error) { failure <- err }})
	view := machine.View()
	_, err = view.ComputeHash(t.Context())
	view.Close()
	require.Error(t, err)
	require.ErrorContains(t, <-failure, "is corrupt")
	require.Error(t, machine.Apply(s.entries))
	require.NoError(t, machine.Close())
}
