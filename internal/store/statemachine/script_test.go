package statemachine_test

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/diskfile"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/store/storage"
	"github.com/transload/transload/internal/types/rowcodec"
)

const stateDirectory = "/node/state"

func openMachine(t testing.TB, fs vfs.FS, options statemachine.Options) *statemachine.Machine {
	t.Helper()
	options.FS, options.Logger, options.MemoryBudget = fs, slog.New(slog.DiscardHandler), 2<<20
	if options.OnFailure == nil {
		options.OnFailure = func(err error) { t.Error(err) }
	}
	machine, err := statemachine.Open(stateDirectory, options)
	require.NoError(t, err)
	return machine
}

func computeHash(t testing.TB, machine *statemachine.Machine) statemachine.Hash {
	t.Helper()
	view := machine.View()
	defer view.Close()
	hash, err := view.ComputeHash(context.Background())
	require.NoError(t, err)
	return hash
}

func newGTIDSet(number uint64) gtid.Set {
	return gtid.NewSet(gtid.GTID{Source: gtid.Source{UUID: [16]byte{9}}, Number: number})
}

func getKey(indexID uint32, number int) []byte {
	return fmt.Appendf(rowcodec.IndexPrefix(indexID), "%04d", number)
}

func newEntry(t testing.TB, index uint64, transactions ...*logentry.Transaction) logentry.Entry {
	entry := logentry.Entry{Index: index, Term: 1, Data: []byte{logentry.FirstFormatVersion}}
	for _, transaction := range transactions {
		transaction.CommitTime = time.UnixMicro(1)
		header, err := logentry.AppendHeader(entry.Data, transaction)
		require.NoError(t, err)
		entry.Data = logentry.AppendBody(header, transaction.Rows, transaction.Writes)
		for _, file := range transaction.Files {
			entry.FilePaths = append(entry.FilePaths, file.ID)
		}
	}
	return entry
}

// script is a log with every kind of entry. Its files are durable in fs.
type script struct {
	fs      *vfs.MemFS
	entries []logentry.Entry
	// hashes holds the expected hash at each applied index.
	hashes []statemachine.Hash
	states []*statemachine.State
}

func (s *script) cloneFS() *vfs.MemFS { return s.fs.CrashClone(vfs.CrashCloneCfg{}) }

func (s *script) writeFile(t testing.TB, indexID uint32, random *rand.Rand) logentry.FileReference {
	path := fmt.Sprintf("/%d-%d.sst", len(s.entries), indexID)
	writer, err := storage.NewTableWriterOn(s.fs, path)
	require.NoError(t, err)
	for number := random.IntN(50); number < 100; number += 1 + random.IntN(9) {
		require.NoError(t, writer.Set(getKey(indexID, number), []byte(path)))
	}
	require.NoError(t, writer.Close())
	require.NoError(t, diskfile.SyncDirectory(s.fs, "/"))
	return logentry.FileReference{ID: path}
}

func newScript(t testing.TB, seed uint64, entryCount int) *script {
	s, random := &script{fs: vfs.NewCrashableMem()}, rand.New(rand.NewPCG(seed, 0))
	add := func(transactions ...*logentry.Transaction) {
		s.entries = append(s.entries, newEntry(t, uint64(len(s.entries)+1), transactions...))
	}
	newTable := func(primaryID uint32) []*catalog.Table {
		return []*catalog.Table{{ID: 1, Database: "d", Name: "t", Primary: &catalog.Index{ID: primaryID, Kind: catalog.IndexRowID},
			Indexes: []*catalog.Index{{ID: 2, Kind: catalog.IndexRowHash}}, Columns: []catalog.Column{{Name: "c", Type: catalog.Type{Kind: catalog.KindInt}}}}}
	}
	add(&logentry.Transaction{
		Identity:     &logentry.Identity{ClusterID: "cluster", ServerUUID: [16]byte{1}},
		AccessPolicy: &logentry.AccessPolicy{Mode: logentry.AccessFollowing, Databases: []string{"source"}},
		Catalog:      &catalog.Change{PutDatabases: []*catalog.Database{{Name: "d"}}, PutTables: newTable(100)},
	})
	primaryID, catalogVersion := uint32(100), uint64(1)
	for len(s.entries) < entryCount {
		number := uint64(len(s.entries))
		value := make([]byte, 12<<10)
		for i := range value {
			value[i] = byte(random.Uint32())
		}
		sourceGTIDSet := &logentry.Transaction{
			Origin: logentry.OriginSource, GTIDs: newGTIDSet(number),
			Counters: []logentry.CounterAdvance{{ID: primaryID, Value: number}},
			Records:  []logentry.RecordWrite{{Name: fmt.Sprint(number % 5), Value: fmt.Append(nil, number)}, {Name: fmt.Sprint((number + 2) % 5)}},
		}
		client := &logentry.Transaction{Origin: logentry.OriginClient}
		truncate := func(transaction *logentry.Transaction) {
			transaction.Catalog = &catalog.Change{BaseVersion: catalogVersion, PutTables: newTable(primaryID + 1)}
			primaryID, catalogVersion = primaryID+1, catalogVersion+1
		}
		switch number % 14 {
		case 3:
			// This file overlaps nothing in the memtable.
			sourceGTIDSet.Files = []logentry.FileReference{s.writeFile(t, uint32(1000+number), random)}
			add(sourceGTIDSet)
		case 4:
			sourceGTIDSet.Files = []logentry.FileReference{s.writeFile(t, 2, random), s.writeFile(t, primaryID, random)}
			sourceGTIDSet.DeleteSpans = []logentry.Span{{Start: getKey(3, 0), End: getKey(3, 50)}}
			add(sourceGTIDSet)
		case 6:
			truncate(client)
			client.Files = []logentry.FileReference{s.writeFile(t, primaryID, random)}
			add(client)
		case 8:
			s.entries = append(s.entries, logentry.Entry{Index: number + 1, Term: 1, Configuration: fmt.Append(nil, number)})
		case 12:
			truncate(sourceGTIDSet)
			add(sourceGTIDSet)
		default:
			for range 4 {
				sourceGTIDSet.Writes = append(sourceGTIDSet.Writes, logentry.Write{Key: getKey(3, random.IntN(100)), Value: value, Delete: random.IntN(4) == 0})
				client.Rows = append(client.Rows, logentry.RowChange{TableID: 1, Key: getKey(primaryID, random.IntN(100)), After: value[:random.IntN(len(value))+1]})
			}
			add(sourceGTIDSet, client)
		}
	}

	machine := openMachine(t, s.cloneFS(), statemachine.Options{})
	s.hashes, s.states = append(s.hashes, computeHash(t, machine)), append(s.states, machine.State())
	for entry := range slices.Chunk(s.entries, 1) {
		require.NoError(t, machine.Apply(entry))
		s.hashes, s.states = append(s.hashes, computeHash(t, machine)), append(s.states, machine.State())
	}
	require.Zero(t, machine.RejectedCount())
	require.NoError(t, machine.Close())
	return s
}

// newLogReader reads one entry at a time from a log that is compacted through compactedIndex.
func (s *script) newLogReader(compactedIndex uint64) statemachine.LogReader {
	return func(_ context.Context, firstIndex, _ uint64) ([]logentry.Entry, error) {
		if firstIndex <= compactedIndex {
			return nil, statemachine.ErrInputLost
		}
		return s.entries[firstIndex-1 : firstIndex], nil
	}
}

// countingObserver tracks how many client transactions it has seen, and how many of them it has synced.
type countingObserver struct {
	script *script
	// restoredCount is the count of the last Restore.
	observedCount, syncedCount, restoredCount atomic.Uint64
	// blocker blocks Observe while a test holds it.
	blocker sync.Mutex
}

func (o *countingObserver) Restore(state *statemachine.State) error {
	o.observedCount.Store(state.ClientTransactionCount)
	o.restoredCount.Store(state.ClientTransactionCount)
	return nil
}

func (o *countingObserver) Observe(t *logentry.Transaction, _, after *statemachine.State) error {
	o.blocker.Lock()
	defer o.blocker.Unlock()
	if err := t.VisitRows(func([]logentry.RowChange) error { return nil }); err != nil {
		return err
	}
	// The client transaction is the last of its entry.
	expected := o.script.states[after.AppliedIndex]
	if after.Catalog.Version != expected.Catalog.Version || !bytes.Equal(after.Record("1"), expected.Record("1")) || !after.ExecutedGTIDSet().Equal(expected.ExecutedGTIDSet()) {
		return fmt.Errorf("observed another state than apply had at index %d", after.AppliedIndex)
	}
	if expected := o.observedCount.Add(1); after.LastClientGTID().Number != expected {
		return fmt.Errorf("observed GTID %s, expected number %d", after.LastClientGTID(), expected)
	}
	return nil
}

func (*countingObserver) Rotate(*statemachine.State) error { return nil }

func (o *countingObserver) Sync() error {
	o.syncedCount.Store(o.observedCount.Load())
	return nil
}
