package consensus

import (
	"bytes"
	"encoding/hex"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/transload/transload/internal/consensus/logstore"
	"github.com/transload/transload/internal/store/logentry"
)

func TestCompressedEntriesArriveUnchanged(t *testing.T) {
	incompressible := make([]byte, minimumCompressedSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(incompressible)
	var compressor entryCompressor
	// The second term replaces the entries of the first at the same indexes.
	for term := uint64(1); term <= 2; term++ {
		var entries []*raftpb.Entry
		repeated := bytes.Repeat([]byte{byte(10 + term)}, maximumCachedSize+1)
		for index, data := range [][]byte{repeated[:10], repeated[:minimumCompressedSize], incompressible, repeated} {
			entries = append(entries, logstore.NewEntry(uint64(index+1), term, raftpb.EntryNormal, data))
		}
		encoded := encodeMessage(nil, &raftpb.Message{Type: raftpb.MsgApp.Enum()}, compressor.compressEntries(entries))
		require.Less(t, len(encoded), len(repeated)/10)
		decoded, err := decodeFrame(encoded, 1, 2)
		require.NoError(t, err)
		require.Len(t, decoded.message.Entries, len(entries))
		for index, expected := range entries {
			require.True(t, proto.Equal(expected, decoded.message.Entries[index]), "entry %d of term %d", index, term)
		}
	}
}

func TestEntryWithLowEntropyIsCompressedAndDecompressed(t *testing.T) {
	random := make([]byte, 200<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(random)
	expected := logstore.NewEntry(1, 1, raftpb.EntryNormal, hex.AppendEncode(nil, random))
	coded := compressEntry(expected)
	require.Less(t, len(coded.Data), len(expected.Data)*2/3, "hexadecimal digits have no repetitions, but a low entropy")
	require.Error(t, decompressEntry(logstore.NewEntry(1, 1, codedEntryType, coded.Data[:len(coded.Data)-1])))
	require.NoError(t, decompressEntry(coded))
	require.True(t, proto.Equal(expected, coded))
}

func TestEntriesAreStoredCompressedAndAppliedInBoundedBatches(t *testing.T) {
	content := bytes.Repeat([]byte("row"), maximumApplySize/6)
	require.Greater(t, len(encodeDataEntry(content, nil, false).Data), len(content))
	files := []logentry.FileReference{{ID: "a", Size: 5}}
	annotation, externalBytes := annotateEntry(encodeDataEntry(content, files, true))
	decoded, err := decodePayload(raftpb.EntryNormal, annotation)
	require.NoError(t, err)
	require.Equal(t, files, decoded.files)
	require.EqualValues(t, 5, externalBytes)

	stored := encodeDataEntry(content, nil, true)
	require.Less(t, len(stored.Data), len(content)/100)
	require.False(t, isCompressible(stored))
	entries, _, err := convertEntries(slices.Repeat([]*raftpb.Entry{stored}, 100), nil, nil, nil)
	require.NoError(t, err)
	require.Len(t, entries, 3)
	require.True(t, bytes.Equal(content, entries[2].Data))

	stored.Data = stored.Data[:len(stored.Data)-1]
	_, _, err = convertEntries([]*raftpb.Entry{stored}, nil, nil, nil)
	require.Error(t, err)
}

func TestReplayOfCompressedEntriesIsBoundedByTheirContent(t *testing.T) {
	cluster := startTestCluster(t, 1)
	leader, term := cluster.waitForLeader(cluster.nodes...)
	running := leader.node()
	proposal, err := running.Propose(cluster.ctx, term, append(padValue(cluster.newValue(), 100), make([]byte, flushSegmentCount*running.config.segmentSize)...), nil)
	require.NoError(t, err)
	require.NoError(t, proposal.Wait(cluster.ctx))
	require.Less(t, running.log.MeasureBytesAfter(0), running.config.segmentSize)
	cluster.waitUntil("the state machine has flushed", func() bool { return running.machine.DurableIndex() >= proposal.index })
}
