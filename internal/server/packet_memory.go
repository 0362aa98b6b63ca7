package server

import (
	"context"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/mysql/sqlerror"
)

const packetMemoryPollInterval = 10 * time.Millisecond

// packetReservation is the current command's share of Server.packetMemory.
type packetReservation struct {
	size int64
	// isOverLimit says that the command has set Server.hasCommandOverLimit.
	isOverLimit bool
}

// reserveFrame precedes each frame of a command, which stays in the network while it waits. The size of a command is known only
// from its last frame, so commands with several could wait for each other forever. One at a time may therefore exceed the limit.
func (c *connection) reserveFrame(size int) (err error) {
	reserved, server := &c.packetReservation, c.server
	if size < largePacketSize || reserved.isOverLimit {
		return nil
	}
	defer c.socket.setWait(c.socket.setWait(waitForNothing))
	ctx, cancel := context.WithTimeout(c.ctx, packetMemoryTimeout)
	defer cancel()
	if reserved.size == 0 {
		err = server.packetMemory.Acquire(ctx, int64(size))
	}
	for reserved.size > 0 && err == nil && !server.packetMemory.TryAcquire(int64(size)) {
		if reserved.isOverLimit = server.hasCommandOverLimit.CompareAndSwap(false, true); reserved.isOverLimit {
			return nil
		}
		err = poll.Sleep(ctx, packetMemoryPollInterval)
	}
	if err != nil {
		return newPacketMemoryError()
	}
	reserved.size += int64(size)
	return nil
}

func (c *connection) releasePacketMemory() {
	if reserved := c.packetReservation; reserved.size > 0 {
		if c.server.packetMemory.Release(reserved.size); reserved.isOverLimit {
			c.server.hasCommandOverLimit.Store(false)
		}
		c.packetReservation = packetReservation{}
	}
}

func newPacketMemoryError() error {
	return sqlerror.New(sqlerror.OutOfResources, "Out of memory: the large statements and long data of this node's clients exceed %d MiB; nothing was executed", packetMemoryLimit>>20)
}
