package source

import (
	"context"
	"fmt"
	"time"

	"github.com/transload/transload/internal/base/poll"
)

const serverCheckInterval = 5 * time.Second

// ReadServerStart returns the start time of the source's process, in Unix seconds.
func (c *Conn) ReadServerStart(ctx context.Context) (string, error) {
	// MySQL derives both terms from the start of the statement.
	row, err := c.QueryRow(ctx, "SELECT UNIX_TIMESTAMP() - CAST(VARIABLE_VALUE AS SIGNED) FROM performance_schema.global_status WHERE VARIABLE_NAME = 'Uptime'", 1)
	if err != nil {
		return "", err
	}
	return row[0], nil
}

// CancelOnServerChange returns a context that ends, with a transient cause, once config.Address leads to another server than that of serverUUID.
// A switchover by DNS or a proxy leaves the established connections on the demoted server, which only looks idle.
func CancelOnServerChange(ctx context.Context, config Config, serverUUID string) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for poll.Sleep(ctx, serverCheckInterval) == nil {
			if current, err := ReadServerUUID(ctx, config); err == nil && current != serverUUID {
				cancel(fmt.Errorf("%s now leads to server %s instead of %s: %w", config.Address, current, serverUUID, ErrRetry))
			}
		}
	}()
	return ctx, func() { cancel(nil) }
}

// ReadServerUUID returns the server_uuid of a new connection.
func ReadServerUUID(ctx context.Context, config Config) (string, error) {
	conn, err := Connect(ctx, config)
	if err != nil {
		return "", err
	}
	defer conn.Close()
	return conn.ReadVariable(ctx, "server_uuid")
}
