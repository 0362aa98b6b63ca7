package logstore

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/transload/transload/internal/base/poll"
)

func measureTestSavings(entry *raftpb.Entry) int { return len(entry.Data) << 10 }

func buildOptions(filesystem vfs.FS) Options {
	return Options{FS: filesystem, Directory: "/log", SegmentSize: 16 << 10, CacheSize: 4 << 10, MeasureSavedBytes: measureTestSavings, Annotate: func(entry *raftpb.Entry) ([]byte, int64) {
		if entry.GetType() == raftpb.EntryNormal {
			return nil, 0
		}
		return []byte{byte(entry.GetIndex())}, 1
	}}
}

type modelEntry struct {
	index, term uint64
	entryType   raftpb.EntryType
	data        string
}

// model is the expected content of a log.
type model struct {
	term, compactedIndex, compactedTerm uint64
	entries                             []modelEntry
}

func (m model) lastIndex() uint64 { return m.compactedIndex + uint64(len(m.entries)) }

func readModel(t *testing.T, log *Log) model {
	t.Helper()
	state := log.State()
	actual := model{term: state.Term, compactedIndex: state.CompactedIndex, compactedTerm: state.CompactedTerm}
	lastIndex, _ := log.LastEntry()
	var expectedAnnotations []Annotation
	for actual.lastIndex() < lastIndex {
		entries, err := log.ReadEntries(actual.lastIndex()+1, lastIndex+1, 10000)
		require.NoError(t, err)
		for _, entry := range entries {
			actual.entries = append(actual.entries, modelEntry{entry.GetIndex(), entry.GetTerm(), entry.GetType(), string(entry.Data)})
			if data, size := log.options.Annotate(entry); data != nil {
				expectedAnnotations = append(expectedAnnotations, Annotation{entry.GetIndex(), entry.GetType(), data, size})
			}
		}
	}
	require.Equal(t, expectedAnnotations, log.ListAnnotations(0, math.MaxUint64))
	var expectedSavings int64
	for _, entry := range slices.Backward(actual.entries) {
		expectedSavings += int64(len(entry.data)) << 10
		require.Equal(t, expectedSavings, log.MeasureContentAfter(entry.index-1)-log.MeasureBytesAfter(entry.index-1), "entry %d", entry.index)
	}
	return actual
}

func (m model) equals(other model) bool {
	return m.term == other.term && m.compactedIndex == other.compactedIndex && m.compactedTerm == other.compactedTerm && slices.Equal(m.entries, other.entries)
}

// applyRandomOperation returns the content that the log has if err is nil, and may have otherwise.
func applyRandomOperation(random *rand.Rand, log *Log, current model) (next model, err error) {
	next, next.entries = current, slices.Clone(current.entries)
	switch choice := random.IntN(20); {
	case choice == 0:
		next.term++
		next.compactedIndex, next.compactedTerm, next.entries = current.compactedIndex+1+random.Uint64N(30), next.term, nil
		return next, log.Reset(next.compactedIndex, next.compactedTerm)
	case choice < 3 && len(current.entries) > 0:
		count := 1 + random.IntN(len(current.entries))
		next.compactedIndex, next.compactedTerm, next.entries = current.entries[count-1].index, current.entries[count-1].term, next.entries[count:]
		return next, log.Compact(next.compactedIndex)
	}
	var entries []*raftpb.Entry
	for range random.IntN(5) {
		if random.IntN(10) == 0 {
			next.term++
			next.entries = next.entries[:len(next.entries)-random.IntN(min(8, len(next.entries)+1))]
		}
		added := modelEntry{next.lastIndex() + 1, next.term, raftpb.EntryType(random.IntN(2)), strings.Repeat(string(rune('a'+random.IntN(26))), random.IntN(3)*random.IntN(3000))}
		next.entries = append(next.entries, added)
		entries = append(entries, NewEntry(added.index, added.term, added.entryType, []byte(added.data)))
	}
	return next, log.Append(HardState{Term: next.term}, entries)
}

func TestLogMatchesItsModelAcrossPowerLosses(t *testing.T) {
	for seed := range uint64(40) {
		random, disk := rand.New(rand.NewPCG(seed, 0)), vfs.NewCrashableMem()
		var acknowledged, attempted model
		for range 25 {
			var remainingCount atomic.Int64
			remainingCount.Store(random.Int64N(120))
			log, err := Open(buildOptions(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && remainingCount.Add(-1) < 0 {
					return errorfs.ErrInjected
				}
				return nil
			}))))
			if err == nil {
				recovered := readModel(t, log)
				require.True(t, recovered.equals(acknowledged) || recovered.equals(attempted), "seed %d", seed)
				for attempted = recovered; err == nil; attempted, err = applyRandomOperation(random, log, acknowledged) {
					acknowledged = attempted
					require.True(t, readModel(t, log).equals(acknowledged), "seed %d", seed)
				}
				require.Error(t, log.Append(HardState{}, nil), "a failed log must stay failed")
				require.NoError(t, log.Close())
			}
			require.ErrorIs(t, err, errorfs.ErrInjected, "seed %d", seed)
			disk = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random})
		}
	}
}

// writeSegments appends entries 1 to n, each filled with its index, until the log
// has two sealed segments with summaries, and two batches in the third.
func writeSegments(t *testing.T) (disk *vfs.MemFS, log *Log) {
	disk = vfs.NewCrashableMem()
	log, err := Open(buildOptions(disk))
	require.NoError(t, err)
	t.Cleanup(func() { _ = log.Close() })
	index := uint64(0)
	require.NoError(t, poll.WaitUntil(t.Context(), func() error {
		for range 8 {
			if log.active.number == 3 && log.summary.LastSequence > log.summary.FirstSequence {
				_, err := disk.CrashClone(vfs.CrashCloneCfg{}).Stat(log.options.formatPath(2, summarySuffix))
				return err
			}
			index++
			require.NoError(t, log.Append(HardState{Term: 1}, []*raftpb.Entry{NewEntry(index, 1, raftpb.EntryNormal, bytes.Repeat([]byte{byte(index)}, 1000))}))
		}
		return raft.ErrUnavailable
	}))
	return disk, log
}

func flipByte(t *testing.T, disk *vfs.MemFS, path string, offset int64) {
	content, err := disk.UnsafeGetFileDataBuffer(path)
	require.NoError(t, err)
	content[offset] ^= 0xff
}

func TestDamageIsRepairedOnlyInTheLastBatch(t *testing.T) {
	original, log := writeSegments(t)
	lastIndex, _ := log.LastEntry()
	options := log.options
	for name, test := range map[string]struct {
		damage            func(*testing.T, *vfs.MemFS)
		expectedLastIndex uint64 // zero if Open must fail
	}{
		"last batch": {func(t *testing.T, disk *vfs.MemFS) {
			flipByte(t, disk, options.segmentPath(3), log.summary.lastOffset+200)
		}, lastIndex - 1},
		"summary":                {func(t *testing.T, disk *vfs.MemFS) { flipByte(t, disk, options.formatPath(1, summarySuffix), 20) }, lastIndex},
		"earlier batch's data":   {func(t *testing.T, disk *vfs.MemFS) { flipByte(t, disk, options.segmentPath(3), sectorSize+200) }, 0},
		"earlier batch's header": {func(t *testing.T, disk *vfs.MemFS) { flipByte(t, disk, options.segmentPath(3), sectorSize+9) }, 0},
		"segment header":         {func(t *testing.T, disk *vfs.MemFS) { flipByte(t, disk, options.segmentPath(1), 17) }, 0},
		"missing segment":        {func(t *testing.T, disk *vfs.MemFS) { require.NoError(t, disk.Remove(options.segmentPath(2))) }, 0},
		"end of a sealed segment": {func(t *testing.T, disk *vfs.MemFS) {
			sealed, _, err := scanSegment(options, 2)
			require.NoError(t, err)
			require.NoError(t, disk.Remove(options.formatPath(2, summarySuffix)))
			flipByte(t, disk, options.segmentPath(2), sealed.lastOffset+200)
		}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			disk := original.CrashClone(vfs.CrashCloneCfg{})
			test.damage(t, disk)
			reopened, err := Open(buildOptions(disk))
			if test.expectedLastIndex == 0 {
				require.ErrorIs(t, err, ErrCorrupt)
				return
			}
			require.NoError(t, err)
			defer reopened.Close()
			require.Equal(t, test.expectedLastIndex, readModel(t, reopened).lastIndex())
		})
	}
}

func TestDamagedEntryIsNeverReturned(t *testing.T) {
	disk, log := writeSegments(t)
	flipByte(t, disk, log.options.segmentPath(1), sectorSize+200)
	_, err := log.ReadEntries(1, 2, math.MaxUint64)
	require.ErrorIs(t, err, ErrCorrupt)
}

func TestPlaceholderOfAReplacedEntryIsNotLoaded(t *testing.T) {
	_, log := writeSegments(t)
	placeholders, err := log.PeekEntries(1, 4, math.MaxUint64)
	require.NoError(t, err)
	require.True(t, isPlaceholder(placeholders[1]))
	require.NoError(t, log.Append(HardState{Term: 2}, []*raftpb.Entry{NewEntry(2, 2, raftpb.EntryNormal, []byte("new"))}))
	_, err = log.LoadEntries(placeholders)
	require.ErrorIs(t, err, raft.ErrCompacted)
}

func TestUnsyncedLastBatchIsSyncedByOpen(t *testing.T) {
	disk := vfs.NewCrashableMem()
	log, err := Open(buildOptions(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData {
			return errorfs.ErrInjected
		}
		return nil
	}))))
	require.NoError(t, err)
	require.ErrorIs(t, log.Append(HardState{Term: 1}, []*raftpb.Entry{NewEntry(1, 1, raftpb.EntryNormal, nil)}), errorfs.ErrInjected)
	require.NoError(t, log.Close())
	for range 2 {
		log, err = Open(buildOptions(disk))
		require.NoError(t, err)
		require.EqualValues(t, 1, readModel(t, log).lastIndex())
		require.NoError(t, log.Close())
		disk = disk.CrashClone(vfs.CrashCloneCfg{})
	}
}
