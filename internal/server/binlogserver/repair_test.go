package binlogserver_test

import (
	"bytes"
	"context"
	"io"
	"iter"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/diskfile"
	"github.com/transload/transload/internal/base/generic"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/server/binlogserver"
)

func TestCorruptEventsAreRepairedFromAPeer(t *testing.T) {
	t.Run("plain", func(t *testing.T) { checkRepairFromPeer(t, false) })
	t.Run("compressed", func(t *testing.T) { checkRepairFromPeer(t, true) })
}

func checkRepairFromPeer(t *testing.T, isCompressed bool) {
	const path = directory + "/binlog.000001"
	intact, diverged, filesystem := openNode(t, binlogserver.Options{}, 0), openNode(t, binlogserver.Options{}, 0), vfs.NewMem()
	peer := intact
	n := openNodeInFormat(t, isCompressed, binlogserver.Options{FS: filesystem, PeerRanges: func(_ context.Context, request binlogserver.RangeRequest) iter.Seq[io.Reader] {
		var content bytes.Buffer
		require.NoError(t, peer.log.CopyRange(&content, request))
		return slices.Values([]io.Reader{bytes.NewReader(nil), &content})
	}}, 0)
	diverged.apply(buildInsert(1, "another encoding", startTime))
	for _, member := range []*node{n, intact, diverged} {
		member.applyUpTo(3)
		require.NoError(t, member.log.Sync())
	}
	expected := readPlainFile(t, filesystem, path)
	stored, err := diskfile.ReadAll(filesystem, path)
	require.NoError(t, err)
	file, err := filesystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	// The repair of a compressed file appends its only frame again, so offsets count from the end.
	flipByte := func(offset int) {
		info, err := file.Stat()
		require.NoError(t, err)
		position, value := info.Size()-int64(len(stored)-offset), make([]byte, 1)
		_, err = file.ReadAt(value, position)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte{^value[0]}, position)
		require.NoError(t, err)
	}
	for offset := generic.IfElse(isCompressed, 0, len(binlog.FileMagic)); offset < len(stored); offset++ {
		flipByte(offset)
		require.NoError(t, n.log.Scrub(t.Context(), diskfile.SkipThrottling))
		require.Equal(t, expected, readPlainFile(t, filesystem, path), "offset %d", offset)
	}

	flipByte(len(stored) - 100)
	peer = diverged
	request := binlog.DumpRequest{GTIDSet: &gtid.Set{}}
	_, err = n.dump(request)
	requireFatal(t, err, "No valid event")
	require.Equal(t, parseOwnSet(t, ":1-3").String(), n.PurgedGTIDSet().String())
	require.ErrorIs(t, n.log.Scrub(t.Context(), diskfile.SkipThrottling), diskfile.ErrCorrupt)
	peer = intact
	require.NoError(t, n.log.Scrub(t.Context(), diskfile.SkipThrottling))
	require.Empty(t, n.PurgedGTIDSet().String())

	flipByte(len(stored) - 100)
	_, err = n.dump(request)
	require.ErrorContains(t, err, "repaired")
	_, stopsReplica := sqlerror.As(err)
	require.False(t, stopsReplica)
	require.Equal(t, []uint64{1, 2, 3}, n.requireEvents(request).listNumbers(t))
}

func TestCorruptFileThatNoPeerHasIsReplacedByBackfill(t *testing.T) {
	// The peer's files begin at multiples of 10. binlog.000035 is the active file at 38 transactions, and complete at 45.
	for _, transactionCount := range []uint64{38, 45} {
		peer := openNode(t, binlogserver.Options{}, 0)
		options := binlogserver.Options{FS: vfs.NewMem(), PeerRanges: peer.serveRanges}
		n := openNode(t, options, 0)
		n.installSnapshot(34)
		n.applyUpTo(transactionCount)
		require.NoError(t, n.log.Sync())
		file, err := options.FS.OpenReadWrite(directory+"/binlog.000035", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte("corrupt"), 300)
		require.NoError(t, err)
		require.ErrorIs(t, n.log.Scrub(t.Context(), diskfile.SkipThrottling), diskfile.ErrCorrupt)
		require.Equal(t, *parseOwnSet(t, ":1-34"), n.PurgedGTIDSet(), "the only copy must stay listed")

		peer.applyUpTo(transactionCount)
		require.NoError(t, n.log.Scrub(t.Context(), diskfile.SkipThrottling))
		n.applyUpTo(50)
		n.requireCompleteBackfill()
		require.NoError(t, n.log.Scrub(t.Context(), diskfile.SkipThrottling))
		require.NoError(t, n.log.Sync())
		require.Empty(t, openNode(t, options, 50).PurgedGTIDSet().String())
	}
}

func TestCorruptFileThatEndsElsewhereOnThePeerIsReplacedByBackfill(t *testing.T) {
	// After its snapshot, a node's binlog.000030 ends at transaction 34 instead of 39.
	for name, isLocalFileShorter := range map[string]bool{"shorter": true, "longer": false} {
		t.Run(name, func(t *testing.T) {
			var n *node
			peer := openNode(t, binlogserver.Options{PeerRanges: func(ctx context.Context, request binlogserver.RangeRequest) iter.Seq[io.Reader] {
				return n.serveRanges(ctx, request)
			}}, 0)
			options := binlogserver.Options{FS: vfs.NewMem(), PeerRanges: peer.serveRanges}
			n = openNode(t, options, 0)
			complete, restored := n, peer
			if isLocalFileShorter {
				complete, restored = peer, n
			}
			complete.applyUpTo(45)
			restored.installSnapshot(34)
			restored.applyUpTo(45)
			restored.requireCompleteBackfill()
			require.NoError(t, n.log.Sync())

			file, err := options.FS.OpenReadWrite(directory+"/binlog.000030", vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			info, err := file.Stat()
			require.NoError(t, err)
			_, err = file.WriteAt([]byte("corrupt"), info.Size()-20)
			require.NoError(t, err)
			require.NoError(t, n.log.Scrub(t.Context(), diskfile.SkipThrottling))
			n.requireCompleteBackfill()
			require.NoError(t, n.log.Scrub(t.Context(), diskfile.SkipThrottling))
			require.Empty(t, n.PurgedGTIDSet().String())
		})
	}
}
