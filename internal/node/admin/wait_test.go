package admin

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/mysql/sqlclient"
)

func TestInterruptedStatusRequestDoesNotBlameTheNodes(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0") // It never sends a greeting.
	require.NoError(t, err)
	defer listener.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	_, err = NewClient([]sqlclient.Endpoint{{Address: listener.Addr().String()}}).WaitForCatchUp(ctx, func(migration.Status) {})
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.NotContains(t, err.Error(), "no node answered")
}
