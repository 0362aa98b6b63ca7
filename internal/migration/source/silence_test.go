package source

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/go-mysql-org/go-mysql/server"
	"github.com/stretchr/testify/require"
)

func TestUnansweredQueryEndsOnlyWhenLoginsFail(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	config, err := ParseURL("mysql://root:secret@" + listener.Addr().String() + "?ssl-mode=disabled")
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()

	// The server answers only the session setup. It keeps its connections open, and accepts probeCount further logins.
	const probeCount = 3
	acceptedSockets := make(chan net.Conn, probeCount+1)
	go func() {
		defer listener.Close()
		for index := range probeCount + 1 {
			socket, err := listener.Accept()
			if err != nil {
				return
			}
			context.AfterFunc(ctx, func() { socket.Close() })
			acceptedSockets <- socket
			if session, err := server.NewDefaultServer().NewConn(socket, "root", "secret", server.EmptyHandler{}); err == nil && index == 0 {
				session.ResetSequence()
				_, _ = session.ReadPacket()
				_, _ = socket.Write([]byte{7, 0, 0, 1, 0, 0, 0, 2, 0, 0, 0}) // An OK packet.
			}
		}
	}()
	conn, err := Connect(ctx, config)
	require.NoError(t, err)
	defer conn.Close()
	conn.silenceTimeout = 10 * time.Millisecond
	err = conn.Execute(ctx, "SELECT 1")
	require.ErrorContains(t, err, "a new connection failed")
	require.True(t, IsTransient(err))
	require.Len(t, acceptedSockets, probeCount+1)
}
