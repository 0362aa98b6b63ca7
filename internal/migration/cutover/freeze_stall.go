package cutover

import (
	"context"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration/source"
)

// monitorFreezeStall marks the freeze as stalled whenever the source does not answer, until ctx ends. The attempt's own session
// cannot tell that from a slow step. A freeze that ends within probeInterval costs no connection.
func (c *Coordinator) monitorFreezeStall(ctx context.Context, config source.Config) {
	const probeInterval = time.Second
	var conn *source.Conn
	closeConn := func() {
		if conn != nil {
			conn.Close()
			conn = nil
		}
	}
	defer closeConn()
	for poll.Sleep(ctx, probeInterval) == nil {
		c.store.Epoch.BeginFreezeStall()
		var err error
		if conn == nil {
			conn, err = source.Connect(ctx, config)
		} else if err = conn.Execute(ctx, "DO 0"); err != nil {
			closeConn()
		}
		if err == nil || source.GetErrorNumber(err) != 0 {
			c.store.Epoch.EndFreezeStall()
		}
	}
}
