package source

import (
	"context"
	"fmt"
	"time"

	"github.com/transload/transload/internal/base/diskfile"
)

// TCP keepalive does not detect a lost source behind a proxy, or a paused one. No query can have a fixed timeout either,
// because it may wait for a lock or scan a table. So a read that receives nothing is ended only if a new login gets no answer.

// defaultSilenceTimeout and connectTimeout add up to streamReadTimeout.
const defaultSilenceTimeout = streamReadTimeout - connectTimeout

// startSilenceTimer precedes each read of the socket. The caller stops c.silenceTimer after the read.
func (c *Conn) startSilenceTimer() {
	if c.silenceTimer == nil {
		c.silenceTimer = time.AfterFunc(c.silenceTimeout, c.closeIfUnreachable)
	} else {
		c.silenceTimer.Reset(c.silenceTimeout)
	}
}

// closeIfUnreachable probes the source every c.silenceTimeout, until the current read ends.
func (c *Conn) closeIfUnreachable() {
	readTime := c.lastReadTime.Load()
	isPending := func() bool { return c.isAwaitingBytes.Load() && c.lastReadTime.Load() == readTime }
	for ; isPending(); time.Sleep(c.silenceTimeout) {
		probe, err := dial(context.Background(), c.config, false)
		if err == nil {
			probe.Conn.Conn.Close()
		} else if IsTransient(err) && GetErrorNumber(err) == 0 && !diskfile.IsResourceShortage(err) && isPending() {
			c.silenceError.Store(new(fmt.Errorf("no response for %s, and a new connection failed: %w", c.silenceTimeout, err)))
			c.Close()
			return
		}
	}
}
