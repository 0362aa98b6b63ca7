package binlogserver_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"iter"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/server/binlogserver"
)

// serveRanges is the PeerRanges of a peer whose first response is truncated.
func (n *node) serveRanges(_ context.Context, request binlogserver.RangeRequest) iter.Seq[io.Reader] {
	var content bytes.Buffer
	_ = n.log.CopyRange(&content, request)
	return slices.Values([]io.Reader{io.LimitReader(bytes.NewReader(content.Bytes()), 300), &content})
}

func (n *node) installSnapshot(transactionCount uint64) {
	n.state.ClientTransactionCount = transactionCount
	require.NoError(n, n.log.Restore(n.state))
}

func (n *node) requireCompleteBackfill() {
	require.NoError(n, n.log.Backfill(n.Context()))
	require.Empty(n, n.PurgedGTIDSet().String())
	var expected []uint64
	for number := range n.state.ClientTransactionCount {
		expected = append(expected, number+1)
	}
	require.Equal(n, expected, n.requireEvents(binlog.DumpRequest{GTIDSet: &gtid.Set{}}).listNumbers(n))
}

func TestSnapshotInstallationKeepsTheLastCopyAndFillsTheGapFromAPeer(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		peer := openNode(t, binlogserver.Options{}, 13)
		options := binlogserver.Options{FS: vfs.NewMem(), PeerRanges: peer.serveRanges}
		n := openNode(t, options, 0)
		n.applyUpTo(15)
		n.installSnapshot(34)
		n.applyUpTo(45)
		require.NoError(t, n.log.Backfill(t.Context()))
		require.Equal(t, *parseOwnSet(t, ":1-34"), n.PurgedGTIDSet(), "the peer lacks the gap so far")
		if isRestarted {
			require.NoError(t, n.log.Sync())
			n = openNode(t, options, 45)
		}
		peer.applyUpTo(45)
		n.requireCompleteBackfill()
		require.NoError(t, n.log.Sync())
		require.Empty(t, openNode(t, options, 45).PurgedGTIDSet().String())
	}
}

func TestTruncatedManifestOrFileLosesNoOtherFile(t *testing.T) {
	// The peer has only the transactions of the second file.
	peer := openNode(t, binlogserver.Options{}, 9)
	peer.applyUpTo(19)
	for _, name := range []string{"manifest", "binlog.000010"} {
		options := binlogserver.Options{FS: vfs.NewMem(), PeerRanges: peer.serveRanges}
		n := openNode(t, options, 0)
		n.applyUpTo(35)
		require.NoError(t, n.log.Sync())
		truncated, err := options.FS.Create(directory+"/"+name, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		require.NoError(t, truncated.Close())
		n = openNode(t, options, 25)
		n.applyUpTo(35)
		n.requireCompleteBackfill()
	}
}

func TestBackfillRespectsRetentionAndSizeLimit(t *testing.T) {
	peer, disk := openNode(t, binlogserver.Options{}, 0), vfs.NewMem()
	peer.applyUpTo(45)
	limited := openNode(t, binlogserver.Options{PeerRanges: peer.serveRanges, MaxSize: 500}, 45)
	require.NoError(t, limited.log.Backfill(t.Context()))
	require.Equal(t, *parseOwnSet(t, ":1-45"), limited.PurgedGTIDSet())

	n := openNode(t, binlogserver.Options{FS: disk, PeerRanges: peer.serveRanges}, 0)
	n.applyUpTo(5)
	n.installSnapshot(24)
	n.applyUpTo(45)
	require.NoError(t, n.log.PurgeBefore(startTime.Add(3*time.Hour)))
	require.NoError(t, n.log.Backfill(t.Context()))
	names, err := disk.List(directory)
	require.NoError(t, err)
	require.ElementsMatch(t, []string{"manifest", "binlog.000030", "binlog.000040"}, names)
}

func TestBackfillWaitsForRotationOfLaggingPeer(t *testing.T) {
	peer := openNode(t, binlogserver.Options{}, 0)
	peer.applyUpTo(5)
	n := openNode(t, binlogserver.Options{PeerRanges: peer.serveRanges}, 0)
	n.installSnapshot(5)
	require.NoError(t, n.log.Rotate(n.state))
	require.NoError(t, n.log.Backfill(t.Context()))
	require.NoError(t, peer.log.Rotate(peer.state))
	n.requireCompleteBackfill()
	var expected, actual bytes.Buffer
	request := binlogserver.RangeRequest{ServerUUID: n.state.ServerUUID, FirstNumber: 1}
	require.NoError(t, peer.log.CopyRange(&expected, request))
	require.NoError(t, n.log.CopyRange(&actual, request))
	require.Equal(t, expected.Len(), actual.Len())
}

func TestDumpAfterSnapshotInstallationWaitsForBackfill(t *testing.T) {
	peer := openNode(t, binlogserver.Options{}, 0)
	peer.applyUpTo(45)
	for _, request := range []binlog.DumpRequest{{GTIDSet: parseOwnSet(t, ":1-5")}, {FileName: "binlog.000010"}} {
		n := openNode(t, binlogserver.Options{PeerRanges: peer.serveRanges}, 0)
		n.installSnapshot(45)
		require.Equal(t, peer.requireEvents(request).listNumbers(t), n.requireEvents(request).listNumbers(t))
	}
}

func TestSnapshotInstallationLetsAConnectedReplicaReconnect(t *testing.T) {
	peer := openNode(t, binlogserver.Options{}, 0)
	peer.applyUpTo(24)
	n := openNode(t, binlogserver.Options{PeerRanges: peer.serveRanges}, 0)
	n.applyUpTo(5)
	streamed := &replica{onEvent: func(event []byte) {
		if binlog.ParseHeader(event).Type == binlog.EventHeartbeat {
			n.installSnapshot(24)
		}
	}}
	err := n.Dump(t.Context(), binlog.DumpRequest{GTIDSet: &gtid.Set{}}.AppendCommand(nil), streamed)
	require.Error(t, err)
	require.False(t, sqlerror.HasNumber(err, sqlerror.BinlogReadFailed), err)
	require.Len(t, n.requireEvents(binlog.DumpRequest{GTIDSet: parseOwnSet(t, ":1-5")}).listNumbers(t), 19)
}

func TestRebuiltNodeGetsTheFilesOfItsPeers(t *testing.T) {
	for _, lastNumber := range []uint64{34, 37, 45} {
		for _, isRestarted := range []bool{false, true} {
			var n *node
			peer := openNode(t, binlogserver.Options{}, 0)
			options := binlogserver.Options{FS: vfs.NewMem(), PeerRanges: peer.serveRanges, RotateCluster: func(context.Context) error {
				return errors.Join(peer.log.Rotate(peer.state), n.log.Rotate(n.state))
			}}
			n = openNode(t, options, 0)
			n.applyUpTo(15)
			n.installSnapshot(34)
			n.applyUpTo(lastNumber)
			peer.applyUpTo(lastNumber)
			if isRestarted {
				require.NoError(t, n.log.Sync())
				n = openNode(t, options, lastNumber)
			}
			require.NoError(t, n.WaitUntilCurrent(t.Context()))
			n.applyUpTo(lastNumber + 1)
			peer.applyUpTo(lastNumber + 1)
			n.requireCompleteBackfill()
			request := binlog.DumpRequest{GTIDSet: &gtid.Set{}}
			require.Equal(t, peer.requireEvents(request).events, n.requireEvents(request).events, "lastNumber %d", lastNumber)
		}
	}
}

func openNodeWithPeer(t *testing.T) (n, peer *node) {
	peer = openNode(t, binlogserver.Options{}, 0)
	n = openNode(t, binlogserver.Options{PeerRanges: peer.serveRanges, RotateCluster: func(context.Context) error {
		return errors.Join(peer.log.Rotate(peer.state), n.log.Rotate(n.state))
	}}, 0)
	return n, peer
}

func TestSnapshotWithoutNewTransactionsKeepsTheFilesEqual(t *testing.T) {
	for _, skipsRotation := range []bool{false, true} {
		for _, lastNumber := range []uint64{34, 37} {
			n, peer := openNodeWithPeer(t)
			n.applyUpTo(34)
			if peer.applyUpTo(34); skipsRotation {
				require.NoError(t, peer.log.Rotate(peer.state))
			}
			require.NoError(t, n.log.Restore(n.state))
			n.applyUpTo(lastNumber)
			peer.applyUpTo(lastNumber)
			n.requireCompleteBackfill()
			request := binlog.DumpRequest{GTIDSet: &gtid.Set{}}
			require.Equal(t, peer.requireEvents(request).events, n.requireEvents(request).events, "skipsRotation %t, lastNumber %d", skipsRotation, lastNumber)
		}
	}
}

func TestSnapshotThatBeginsWithARotationKeepsTheFilesEqual(t *testing.T) {
	n, peer := openNodeWithPeer(t)
	n.applyUpTo(34)
	peer.applyUpTo(34)
	require.NoError(t, peer.log.Rotate(peer.state))
	peer.applyUpTo(37)
	n.state = peer.state
	require.NoError(t, n.log.Restore(n.state))
	n.requireCompleteBackfill()
	request := binlog.DumpRequest{GTIDSet: &gtid.Set{}}
	require.Equal(t, peer.requireEvents(request).events, n.requireEvents(request).events)
}

func TestAlignmentKeepsTransactionsThatNoPeerHas(t *testing.T) {
	var n *node
	n = openNode(t, binlogserver.Options{RotateCluster: func(context.Context) error { return n.log.Rotate(n.state) }}, 34)
	n.applyUpTo(45)
	require.NoError(t, n.log.Backfill(t.Context()))
	require.Equal(t, *parseOwnSet(t, ":1-34"), n.PurgedGTIDSet())
}

// unreliablePeer is the only other member of a node.
type unreliablePeer struct {
	*node
	isCutOff bool
}

// openRebuiltNode returns a node that has installed a snapshot of 34 transactions and applied three more.
func openRebuiltNode(t *testing.T) (n *node, peer *unreliablePeer, options binlogserver.Options) {
	peer = &unreliablePeer{node: openNode(t, binlogserver.Options{}, 0)}
	options = binlogserver.Options{
		FS: vfs.NewMem(), RotateCluster: func(context.Context) error { return errors.Join(peer.log.Rotate(peer.state), n.log.Rotate(n.state)) },
		PeerRanges: func(ctx context.Context, request binlogserver.RangeRequest) iter.Seq[io.Reader] {
			if peer.isCutOff {
				return slices.Values([]io.Reader{})
			}
			return peer.serveRanges(ctx, request)
		},
		ListPeerExtents: func(context.Context) ([]binlogserver.Extent, error) {
			if peer.isCutOff {
				return nil, io.ErrClosedPipe
			}
			return []binlogserver.Extent{peer.log.GetExtent()}, nil
		},
	}
	n = openNode(t, options, 0)
	n.installSnapshot(34)
	n.applyUpTo(37)
	peer.applyUpTo(37)
	return n, peer, options
}

func TestSilentPeerMakesNoTransactionPurgedAndNoBoundaryFinal(t *testing.T) {
	n, peer, _ := openRebuiltNode(t)
	requests := []binlog.DumpRequest{{GTIDSet: &gtid.Set{}}, {FileName: "binlog.000010"}, {Position: 4}}
	peer.isCutOff = true
	require.NoError(t, n.log.Backfill(t.Context()))
	for _, request := range requests {
		_, err := n.dump(request)
		require.Error(t, err)
		require.False(t, sqlerror.HasNumber(err, sqlerror.BinlogReadFailed), err)
	}
	require.True(t, n.log.GetExtent().IsRestoring)
	peer.isCutOff = false
	for _, request := range slices.Backward(requests) {
		require.Equal(t, peer.requireEvents(request).events, n.requireEvents(request).events)
	}
	require.False(t, n.log.GetExtent().IsRestoring)
}

func TestResponseOfEveryPeerEndsTheRestoreAcrossRestarts(t *testing.T) {
	n, peer, options := openRebuiltNode(t)
	require.NoError(t, n.WaitUntilCurrent(t.Context()))
	require.NoError(t, peer.log.PurgeBefore(startTime.Add(1000*time.Hour)))
	require.NoError(t, n.log.Backfill(t.Context()))
	require.NoError(t, n.log.Sync())
	peer.isCutOff = true
	n = openNode(t, options, 37)
	require.False(t, n.log.GetExtent().IsRestoring)
	_, err := n.dump(binlog.DumpRequest{GTIDSet: &gtid.Set{}})
	requireFatal(t, err, "purged required binary logs")
}

func TestEndOfAnIdleLogIsValidBeforeAndAfterItsExpiry(t *testing.T) {
	late, early := openNode(t, binlogserver.Options{}, 0), openNode(t, binlogserver.Options{}, 0)
	var ends []binlog.DumpRequest
	for _, n := range []*node{late, early} {
		n.apply(buildInsert(1, "a", time.Now().Add(-2*binlogserver.DefaultRetention)))
		if n == early {
			require.NoError(t, n.log.PurgeBefore(time.Now().Add(time.Hour)))
		}
		files, err := n.ListFiles()
		require.NoError(t, err)
		ends = append(ends, binlog.DumpRequest{FileName: files[0].Name, Position: uint64(files[0].Size)})
	}
	require.Empty(t, late.requireEvents(ends[1]).listNumbers(t))
	early.apply(buildInsert(2, "b", time.Now()))
	require.Equal(t, []uint64{2}, early.requireEvents(ends[0]).listNumbers(t))
}

func TestCopyThatIsNeverCompleteEndsTheRestore(t *testing.T) {
	n := openNode(t, binlogserver.Options{
		ListPeerExtents: func(context.Context) ([]binlogserver.Extent, error) {
			return []binlogserver.Extent{{FirstNumber: 1}}, nil
		},
	}, 34)
	require.NoError(t, n.log.Backfill(t.Context()))
	require.True(t, n.log.GetExtent().IsRestoring)
	for range 100 {
		require.NoError(t, n.log.Backfill(t.Context()))
	}
	require.False(t, n.log.GetExtent().IsRestoring)
}
