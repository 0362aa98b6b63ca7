package server

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"

	"github.com/go-mysql-org/go-mysql/client"
	"github.com/go-mysql-org/go-mysql/mysql"
	"github.com/stretchr/testify/require"
)

func TestCompressedConnection(t *testing.T) {
	server := startServer(t, Config{})
	require.NoError(t, server.root.Open("").PingContext(newContext(t)))
	conn, err := client.Connect(server.root.Address, server.root.User, server.root.Password, "", func(conn *client.Conn) error {
		return conn.SetCapability(mysql.CLIENT_ZSTD_COMPRESSION_ALGORITHM)
	})
	require.NoError(t, err)
	defer conn.Close()
	require.Contains(t, conn.CapabilityString(), "ZSTD")
	// The short reads would attach an uncompressed connection to the event loop.
	texts := append(strings.Split(strings.Repeat("a", 3*attachScore), ""), rand.Text(), strings.Repeat("ab", 100), strings.Repeat(rand.Text(), 100_000))
	for _, text := range texts {
		result, err := conn.Execute(fmt.Sprintf("SELECT '%s' AS text", text))
		require.NoError(t, err)
		actual, err := result.GetString(0, 0)
		require.NoError(t, err)
		require.Equal(t, text, actual)
	}
}
