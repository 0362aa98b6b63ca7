package consensus

import (
	"bytes"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/consensus/membership"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/transport"
)

func TestPeerOfAnUnsupportedReleaseIsRejected(t *testing.T) {
	var log bytes.Buffer
	node := &Node{logger: slog.New(slog.NewTextHandler(&log, nil))}
	node.views.initialize(1, 1)
	for release, hello := range map[string]transport.Hello{
		"637b8e9":  {},
		"96ea947":  {EntryFormatVersion: 10},
		"a400a097": {EntryFormatVersion: 11},
	} {
		hello.FromAddress = release
		for _, hello.Service = range []string{controlService, appendService, changeService, describeService, foundingService} {
			require.ErrorContains(t, node.authorizeStream(hello), "upgrade every node to 89daf07a first", release)
		}
	}
	require.Equal(t, 3, bytes.Count(log.Bytes(), []byte("unsupported release")), "one message for each peer")
	require.NoError(t, node.authorizeStream(transport.Hello{Service: describeService, EntryFormatVersion: 11, FunctionsVersion: 4}))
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
