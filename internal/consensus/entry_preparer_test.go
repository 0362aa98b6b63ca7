package consensus

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func TestPreparerIsBoundedAndDistinguishesEntriesOfOneIndex(t *testing.T) {
	const entrySize = 8 << 10
	preparer := newEntryPreparer(&listMachine{}, 2*3*entrySize)
	newEntry := func(index uint64, content byte) *raftpb.Entry {
		entry := encodeDataEntry(bytes.Repeat([]byte{content}, entrySize), nil, true)
		entry.Index = &index
		return entry
	}
	replaced, entries := newEntry(1, 'x'), []*raftpb.Entry{newEntry(1, 'a'), newEntry(2, 'b'), newEntry(3, 'c')}
	preparer.prepareAppended(replaced, nil)
	for _, entry := range entries {
		preparer.prepareAppended(entry, nil)
	}
	listPreparedContents := func() (contents string) {
		converted, _, err := convertEntries(entries, preparer, nil, nil)
		require.NoError(t, err)
		for index, entry := range converted {
			require.Equal(t, bytes.Repeat([]byte{"abc"[index]}, entrySize), entry.Data)
			if entry.StoredWrites != nil {
				contents += string(entry.StoredWrites.Writes[0].Key[:1])
			}
		}
		return contents
	}
	require.Equal(t, "ab", listPreparedContents())
	preparer.prepareCommitted(entries)
	require.Equal(t, "abc", listPreparedContents())
	preparer.discardThrough(2)
	require.Equal(t, "c", listPreparedContents())
	require.Equal(t, entrySize, preparer.size)
}
