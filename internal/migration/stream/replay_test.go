package stream

import (
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/store/commit/committest"
)

func TestReplayEndsWhileItsSourceIsUnreachable(t *testing.T) {
	silent, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer silent.Close()
	epoch, err := committest.Start(t).Pipeline.Epoch()
	require.NoError(t, err)
	config, err := source.ParseURL("mysql://root@" + silent.Addr().String())
	require.NoError(t, err)
	follower := New(epoch, Options{Source: config, Progress: &Progress{}, Logger: slog.New(slog.DiscardHandler)})
	require.ErrorContains(t, runWhileConnected(t.Context(), follower, time.Millisecond), "has been unreachable")
}
