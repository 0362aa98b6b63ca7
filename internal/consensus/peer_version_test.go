package consensus

import (
	"bytes"
	"io"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/transload/transload/internal/consensus/membership"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/transport"
)

func TestPeerIsRejectedUntilItReportsASupportedVersion(t *testing.T) {
	var log bytes.Buffer
	node := &Node{logger: slog.New(slog.NewTextHandler(&log, nil)), config: Config{ElectionTimeout: time.Hour}}
	node.views.initialize(1, 1)
	receiver := &replica{node: node, ctx: t.Context(), id: 1, inbox: make(chan *raftpb.Message, 1)}
	hello := transport.Hello{Service: appendService, From: 2, FromAddress: "peer"}
	receiveVoteAfter := func(reports ...string) {
		var stream bytes.Buffer
		for _, encoded := range append(reports, string(encodeFrame(nil, frame{message: &raftpb.Message{Type: raftpb.MsgVote.Enum()}}))) {
			sealed := append(make([]byte, transport.FrameHeaderSize), encoded...)
			transport.SealFrame(sealed)
			stream.Write(sealed)
		}
		require.ErrorIs(t, receiver.receiveFrames(&stream, hello), io.EOF)
	}
	const firstFields = "\x02\x03\x09\x08\x01\x07"

	receiveVoteAfter()
	require.Empty(t, receiver.inbox, "unknown version")
	for _, unsupported := range []string{firstFields, firstFields + "\x07\x00\x00\x01"} {
		receiveVoteAfter(unsupported, unsupported)
		require.Empty(t, receiver.inbox)
		require.False(t, node.IsReachable(hello.From))
		require.ErrorContains(t, node.validatePeerVersion(hello), "below the minimum version 8")
	}
	require.Equal(t, 2, bytes.Count(log.Bytes(), []byte("unsupported release")), "one message for each version")

	receiveVoteAfter(firstFields + "\x08\x00\x00\x01\x00")
	require.Len(t, receiver.inbox, 1)
	require.True(t, node.IsReachable(hello.From))
	require.NoError(t, node.validatePeerVersion(hello))
}

func TestCommonFormatVersionIsTheLowestAmongJoinedMembers(t *testing.T) {
	const oldest, newest = logentry.MinimumFormatVersion, logentry.NewestFormatVersion
	for name, test := range map[string]struct {
		peer               Member
		reported, expected uint64
	}{
		"recorded old":       {Member{ID: 2, SQLAddress: "peer", EntryFormatVersion: oldest}, 0, oldest},
		"upgraded":           {Member{ID: 2, SQLAddress: "peer", EntryFormatVersion: oldest}, newest, newest},
		"downgraded":         {Member{ID: 2, SQLAddress: "peer", EntryFormatVersion: newest}, oldest, oldest},
		"unknown":            {Member{ID: 2, SQLAddress: "peer"}, 0, oldest},
		"not joined":         {Member{ID: 2}, 0, newest},
		"removed old member": {Member{ID: 3, SQLAddress: "peer", EntryFormatVersion: newest}, oldest, newest},
	} {
		node := &Node{}
		node.views.initialize(1, 1)
		node.views.update(func(next *view) {
			next.configuration = &membership.Configuration{Members: []Member{{ID: 1}, test.peer}}
		})
		node.reports.record(2, report{entryFormatVersion: test.reported})
		require.EqualValues(t, test.expected, node.GetCommonFormatVersion(), name)
	}
}
