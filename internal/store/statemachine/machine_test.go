package statemachine_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

func TestStateSurvivesRestart(t *testing.T) {
	s := newScript(t, 5, 20)
	machine := openMachine(t, s.fs, statemachine.Options{})
	require.NoError(t, machine.Apply(s.entries))
	expected := machine.State()
	_, err := statemachine.Open(stateDirectory, statemachine.Options{FS: s.fs})
	require.ErrorContains(t, err, "in use")
	require.NoError(t, machine.Close())

	machine = openMachine(t, s.fs, statemachine.Options{})
	defer machine.Close()
	view := machine.View()
	defer view.Close()
	require.Equal(t, expected.AppliedIndex, view.AppliedIndex)
	require.Equal(t, expected.Identity, view.Identity)
	require.Equal(t, expected.AccessPolicy, view.AccessPolicy)
	require.Equal(t, expected.Configuration, view.Configuration)
	require.Equal(t, expected.ExecutedGTIDSet().String(), view.ExecutedGTIDSet().String())
	require.Equal(t, maps.Collect(expected.ScanRecords("")), maps.Collect(view.ScanRecords("")))
	require.Equal(t, "19", string(view.Record("4")))
	require.Nil(t, view.Record("1"))

	primaryID := view.Catalog.TableByID(1).Primary.ID
	for id, expected := range map[uint32]uint64{primaryID: 19, primaryID - 1: 0} {
		actual, err := view.Counter(id)
		require.NoError(t, err)
		require.Equal(t, expected, actual, "counter %d", id)
	}
	retired, err := view.NewIterator(getKey(100, 0), getKey(primaryID, 0))
	require.NoError(t, err)
	require.False(t, retired.Next(), "rows of a retired index remain")
	require.NoError(t, retired.Close())
}

func TestRefusedTransactionChangesNothing(t *testing.T) {
	s := newScript(t, 6, 4)
	writes := []logentry.Write{{Key: getKey(7, 7), Value: []byte("v")}}
	setAccessPolicy := func(mode logentry.AccessMode, databases ...string) *logentry.Transaction {
		return &logentry.Transaction{AccessPolicy: &logentry.AccessPolicy{Mode: mode, Databases: databases}}
	}
	clientRow := logentry.Transaction{Origin: logentry.OriginClient, Rows: []logentry.RowChange{{TableID: 1, Key: getKey(7, 7), After: []byte("v")}}}
	for name, c := range map[string]struct {
		preparation *logentry.Transaction
		rejected    logentry.Transaction
		expected    error
	}{
		"duplicate GTID":            {nil, logentry.Transaction{Origin: logentry.OriginSource, GTIDs: newGTIDSet(2).Union(newGTIDSet(50))}, statemachine.ErrDuplicateGTID},
		"upstream after cutover":    {setAccessPolicy(logentry.AccessOpen), logentry.Transaction{Origin: logentry.OriginSource, GTIDs: newGTIDSet(50)}, statemachine.ErrSourceRejected},
		"not empty":                 {nil, logentry.Transaction{Conditions: logentry.Conditions{NoTables: true}}, statemachine.ErrNotEmpty},
		"record present":            {nil, logentry.Transaction{Conditions: logentry.Conditions{Records: []logentry.RecordWrite{{Name: "1"}}}}, statemachine.ErrConditionFailed},
		"other load position":       {nil, logentry.Transaction{Conditions: logentry.Conditions{SourceGTIDs: new(newGTIDSet(1))}}, statemachine.ErrConditionFailed},
		"outdated catalog change":   {nil, logentry.Transaction{Catalog: &catalog.Change{}}, catalog.ErrVersionMismatch},
		"client row when following": {setAccessPolicy(logentry.AccessFollowing, "d"), clientRow, statemachine.AccessPolicyError{Mode: logentry.AccessFollowing}},
		"client DDL when frozen": {setAccessPolicy(logentry.AccessFrozen, "d"), logentry.Transaction{
			Origin: logentry.OriginClient, Catalog: &catalog.Change{BaseVersion: 1, DropTables: []uint32{1}},
		}, statemachine.AccessPolicyError{Mode: logentry.AccessFrozen}},
		"account when read-only": {setAccessPolicy(logentry.AccessReadOnly), logentry.Transaction{Origin: logentry.OriginClient}, statemachine.AccessPolicyError{Mode: logentry.AccessReadOnly}},
	} {
		t.Run(name, func(t *testing.T) {
			var hashes []statemachine.Hash
			for _, isProposed := range []bool{false, true} {
				machine := openMachine(t, s.cloneFS(), statemachine.Options{})
				require.NoError(t, machine.Apply(s.entries))
				preparation, last := newEntry(t, 5), newEntry(t, 6)
				if c.preparation != nil {
					preparation = newEntry(t, 5, c.preparation)
				}
				require.NoError(t, machine.Apply([]logentry.Entry{preparation}))
				c.rejected.Writes, c.rejected.Records = writes, []logentry.RecordWrite{{Name: "new", Value: []byte{}}}
				_, err := machine.State().Advance(&c.rejected)
				require.ErrorIs(t, err, c.expected)
				if isProposed {
					last = newEntry(t, 6, &c.rejected)
				}
				require.NoError(t, machine.Apply([]logentry.Entry{last}))
				hashes = append(hashes, computeHash(t, machine))
				require.NoError(t, machine.Close())
			}
			require.Equal(t, hashes[0], hashes[1])
		})
	}
}

func TestDuplicateIngestionIsSkipped(t *testing.T) {
	s := newScript(t, 7, 4)
	machine := openMachine(t, s.fs, statemachine.Options{})
	defer machine.Close()
	duplicate := s.entries[3]
	duplicate.Index = 6
	deleteAll := newEntry(t, 5, &logentry.Transaction{DeleteSpans: []logentry.Span{{Start: getKey(1000, 0), End: getKey(2000, 0)}}})
	require.NoError(t, machine.Apply(append(s.entries, deleteAll)))
	keyCount := computeHash(t, machine).KeyCount
	require.NoError(t, machine.Apply([]logentry.Entry{duplicate}))
	require.Equal(t, keyCount, computeHash(t, machine).KeyCount)
	require.EqualValues(t, 6, machine.DurableIndex())
}

func TestAppliedSetIsEmptyDuringLoadAndNewIdentityKeepsOwnGTIDs(t *testing.T) {
	fs := vfs.NewMem()
	machine := openMachine(t, fs, statemachine.Options{})
	identify := func(clusterID string, uuidByte byte) *logentry.Transaction {
		return &logentry.Transaction{Identity: &logentry.Identity{ClusterID: clusterID, ServerUUID: [16]byte{uuidByte}}}
	}
	client := &logentry.Transaction{Origin: logentry.OriginClient}
	require.NoError(t, machine.Apply([]logentry.Entry{newEntry(t, 1,
		identify("a", 1), client, identify("a", 2), client, identify("b", 3), client,
		&logentry.Transaction{AccessPolicy: &logentry.AccessPolicy{Mode: logentry.AccessLoading}, ResetGTIDs: new(newGTIDSet(4))},
	)}))
	require.NoError(t, machine.Close())
	machine = openMachine(t, fs, statemachine.Options{})
	defer machine.Close()
	require.Equal(t, "01000000-0000-0000-0000-000000000000:1-2,03000000-0000-0000-0000-000000000000:1", machine.State().ExecutedGTIDSet().String())
	require.True(t, machine.State().SourceGTIDSet().Equal(newGTIDSet(4)))
}

func TestHashIsTakenAtTheRequestingEntryWhateverTheBatching(t *testing.T) {
	s := newScript(t, 8, 10)
	request := newEntry(t, 11, &logentry.Transaction{RequestHash: true})
	later := newEntry(t, 12, &logentry.Transaction{Writes: []logentry.Write{{Key: getKey(7, 7), Value: []byte("v")}}})
	computeRequestedHash := func(entries []logentry.Entry, batchSize int) statemachine.Hash {
		machine := openMachine(t, s.cloneFS(), statemachine.Options{})
		defer machine.Close()
		for batch := range slices.Chunk(entries, batchSize) {
			require.NoError(t, machine.Apply(batch))
		}
		hash, err := machine.WaitForHash(t.Context(), 1)
		require.NoError(t, err)
		_, err = machine.WaitForHash(t.Context(), 0)
		require.ErrorIs(t, err, statemachine.ErrHashUnavailable)
		return hash
	}
	entries := append(slices.Clone(s.entries), request, later)
	expected := computeRequestedHash(entries, 1)
	require.EqualValues(t, 11, expected.Index)
	require.Equal(t, expected, computeRequestedHash(entries, len(entries)))

	entries[9].Data = slices.Clone(entries[9].Data)
	entries[9].Data[len(entries[9].Data)-5] ^= 1
	require.NotEqual(t, expected.Digest, computeRequestedHash(entries, 1).Digest, "one changed bit was not detected")
}

func TestUnreadableCheckpointIsRefusedAndChangesNothing(t *testing.T) {
	s := newScript(t, 9, 6)
	machine := openMachine(t, s.fs, statemachine.Options{})
	defer machine.Close()
	require.NoError(t, machine.Apply(s.entries[:3]))
	require.NoError(t, s.fs.MkdirAll("/empty", 0o700))
	require.Error(t, machine.Install("/empty"))
	require.NoError(t, machine.Apply(s.entries))
	require.Equal(t, s.hashes[6], computeHash(t, machine))
}

func TestGapInTheLogStopsTheMachine(t *testing.T) {
	machine := openMachine(t, vfs.NewMem(), statemachine.Options{OnFailure: func(error) {}})
	defer machine.Close()
	require.ErrorContains(t, machine.Apply([]logentry.Entry{newEntry(t, 1), newEntry(t, 3)}), "entry 3 does not follow applied index 1")
}
