package server

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestForwardedSessionsAreLimited(t *testing.T) {
	const errorTooManyConnections = 1040
	server := startServer(t, Config{MaxForwardedSessions: 1})
	for _, expectedNumber := range []uint16{0, errorTooManyConnections} {
		followerSocket, leaderSocket := net.Pipe()
		server.tasks.Go(func() { server.serveForwardedSession(leaderSocket) })
		follower := server.newLink(t.Context(), followerSocket, nil)
		t.Cleanup(follower.close)
		require.NoError(t, follower.queueMessage(append(follower.beginMessage(messageOpen), "{}"...)))
		require.NoError(t, follower.sendMessage((&request{text: "ROLLBACK"}).append(follower.beginMessage(messageRequest))))
		reply, err := decodeResponse((<-follower.messages)[1:])
		require.NoError(t, err)
		require.Equal(t, expectedNumber, reply.failure.Number)
	}
}
