package consensus

import (
	"bytes"
	"encoding/hex"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/transload/transload/internal/consensus/logstore"
)

func TestCompressedEntriesArriveUnchanged(t *testing.T) {
	incompressible := make([]byte, minimumCompressedSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(incompressible)
	var compressor entryCompressor
	// The second term replaces the entries of the first at the same indexes.
	for term := uint64(1); term <= 2; term++ {
		var entries []*raftpb.Entry
		repeated := bytes.Repeat([]byte{byte(term)}, maximumCachedSize+1)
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
