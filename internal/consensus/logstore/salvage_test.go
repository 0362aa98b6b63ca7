package logstore

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func TestSalvageFindsTheEndOnlyIfItIsIntact(t *testing.T) {
	// Sector 0 has the segment's header, and each later one a batch. The last entry replaces two, and two batches without entries follow.
	const lastEntrySector, lastSector = 4, 6
	for damagedSector := range int64(lastSector + 1) {
		options := buildOptions(vfs.NewMem())
		log, err := Open(options)
		require.NoError(t, err)
		for _, id := range [][2]uint64{{1, 1}, {2, 1}, {3, 1}, {2, 2}} {
			require.NoError(t, log.Append(HardState{Term: id[1]}, []*raftpb.Entry{NewEntry(id[0], id[1], raftpb.EntryNormal, []byte("data"))}))
		}
		require.NoError(t, errors.Join(log.Append(HardState{Term: 3, Commit: 1}, nil), log.Append(HardState{Term: 4, Commit: 2}, nil), log.Close()))
		file, err := options.FS.OpenReadWrite(options.segmentPath(1), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte("corrupt"), damagedSector*sectorSize)
		require.NoError(t, errors.Join(err, file.Close()))

		salvage, err := SalvageLog(options.FS, options.Directory)
		require.NoError(t, err)
		switch {
		case damagedSector == lastSector: // Open drops it as a torn write too.
			require.Equal(t, Salvage{CommitIndex: 1, HasIntactEnd: true, Term: 3, LastIndex: 2, LastTerm: 2}, salvage)
		case damagedSector == 0 || damagedSector >= lastEntrySector:
			require.False(t, salvage.HasIntactEnd, "damaged sector %d", damagedSector)
		default:
			require.Equal(t, Salvage{CommitIndex: 2, HasIntactEnd: true, Term: 4, LastIndex: 2, LastTerm: 2}, salvage)
		}
	}
}
