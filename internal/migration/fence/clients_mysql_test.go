//go:build mysql

package fence

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/testenv/mysqltest"
)

func TestClosingSessionOfTheMigrationIsNoDirectClient(t *testing.T) {
	server := mysqltest.Start(t)
	config, err := source.ParseURL(server.FormatURL())
	require.NoError(t, err)
	application, err := server.Connect(t, "").Conn(t.Context())
	require.NoError(t, err)
	defer application.Close()
	var applicationID uint64
	require.NoError(t, application.QueryRowContext(t.Context(), "SELECT CONNECTION_ID()").Scan(&applicationID))
	conn, err := source.Connect(t.Context(), config)
	require.NoError(t, err)
	defer conn.Close()

	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	for range 8 {
		group.Go(func() {
			for range 300 {
				if session, err := source.Connect(ctx, config); err == nil {
					session.Close()
				}
			}
			cancel()
		})
	}
	for isLast := false; !isLast; isLast = ctx.Err() != nil {
		clients, err := ListDirectClients(t.Context(), conn, config.User, nil)
		require.NoError(t, err)
		var ids []uint64
		for _, client := range clients {
			if client.connectionID >= applicationID { // Earlier sessions have set the server up.
				ids = append(ids, client.connectionID)
			}
		}
		require.Equal(t, []uint64{applicationID}, ids)
	}
}
