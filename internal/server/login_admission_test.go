package server

import (
	"crypto/tls"
	"encoding/binary"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-mysql-org/go-mysql/mysql"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/admission"
	"github.com/transload/transload/internal/mysql/wire"
)

// requestTLS returns a connection that has read the greeting and asked for TLS.
func requestTLS(t *testing.T, server testServer) net.Conn {
	socket, err := net.Dial("tcp", server.root.Address)
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	_, err = wire.NewReader(socket).ReadPacket(maxLoginPacketSize)
	require.NoError(t, err)
	request := binary.LittleEndian.AppendUint32([]byte{32, 0, 0, 1}, mysql.CLIENT_PROTOCOL_41|mysql.CLIENT_SSL)
	_, err = socket.Write(append(request, make([]byte, 28)...))
	require.NoError(t, err)
	return socket
}

func TestSilentClientsHoldNoLoginSlot(t *testing.T) {
	server := startServer(t, Config{LoginLimiter: admission.NewLoginLimiter(1)})
	silent, err := net.Dial("tcp", server.root.Address)
	require.NoError(t, err)
	defer silent.Close()
	requestTLS(t, server)
	_, err = requestTLS(t, server).Write([]byte{22, 3, 1, 2, 0, 1}) // The start of a TLS record.
	require.NoError(t, err)
	require.NoError(t, tls.Client(requestTLS(t, server), &tls.Config{InsecureSkipVerify: true}).HandshakeContext(newContext(t)))

	connect(t, server.root, "DO 1")
	require.EqualValues(t, 5, server.connectionCount.Load(), "a silent client has reached loginTimeout")
}

func TestClientThatLeavesWhileItWaitsCostsNoTLSHandshake(t *testing.T) {
	const clientCount = 8
	config, err := newSelfSignedTLSConfig()
	require.NoError(t, err)
	var handshakeCount atomic.Int64
	config.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
		handshakeCount.Add(1)
		return nil, nil
	}
	limiter := admission.NewLoginLimiter(1)
	server := startServer(t, Config{LoginLimiter: limiter, TLS: config})
	var sockets []net.Conn
	for range clientCount {
		sockets = append(sockets, requestTLS(t, server))
	}
	require.NoError(t, limiter.AcquireSlot(newContext(t), admission.StageGreeting, func() bool { return false }))
	for _, socket := range sockets {
		go func() { _ = tls.Client(socket, &tls.Config{InsecureSkipVerify: true}).Handshake() }()
	}
	require.Eventually(t, func() bool { return server.MeasureQueues().LoginCount == clientCount }, testTimeout, time.Millisecond)
	for _, socket := range sockets {
		require.NoError(t, socket.Close())
	}
	require.Eventually(t, func() bool { return server.connectionCount.Load() == 0 }, testTimeout, time.Millisecond)
	limiter.ReleaseSlot()
	require.Zero(t, handshakeCount.Load())
	require.NoError(t, tls.Client(requestTLS(t, server), &tls.Config{InsecureSkipVerify: true}).HandshakeContext(newContext(t)))
	require.EqualValues(t, 1, handshakeCount.Load())
}
