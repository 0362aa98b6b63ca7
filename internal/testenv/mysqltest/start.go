package mysqltest

import (
	"database/sql"
	"testing"

	"github.com/stretchr/testify/require"
)

// Start launches a server that ends with the test. Without MySQL the test fails.
func Start(t testing.TB, options ...string) *Server {
	t.Helper()
	server, err := Launch(t.Context(), t.TempDir(), options...)
	require.NoError(t, err)
	t.Cleanup(func() {
		if err := server.checkRunning(); err != nil && t.Failed() {
			t.Log(err)
		}
		server.Close()
	})
	return server
}

// Connect returns a pool for root that is closed when the test ends.
func (s *Server) Connect(t testing.TB, database string) *sql.DB {
	pool := s.Open(database)
	t.Cleanup(func() { _ = pool.Close() })
	return pool
}
