package sqlclient

import (
	"crypto/tls"
	"net"
	"os"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestLoopbackServerOfAnotherRegularUserIsRefused(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	config := mysql.NewConfig()
	require.NoError(t, verifyServerUser(t.Context(), config))
	client, err := config.DialFunc(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	defer client.Close()
	server, err := listener.Accept()
	require.NoError(t, err)
	defer server.Close()
	require.NoError(t, config.TLS.VerifyConnection(tls.ConnectionState{}))
	if os.Geteuid() != 0 {
		t.Skip("only root can give a socket to another user")
	}
	file, err := server.(*net.TCPConn).File()
	require.NoError(t, err)
	defer file.Close()
	for uid, isRefused := range map[int]bool{999: false, 1000: true} {
		require.NoError(t, unix.Fchown(int(file.Fd()), uid, -1))
		require.Equal(t, isRefused, IsCertificateError(config.TLS.VerifyConnection(tls.ConnectionState{})), "uid %d", uid)
	}
}
