package transport

import (
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maximumBatchSize is the number of unsent bytes at which Write waits.
	maximumBatchSize = 256 << 10
	// A busy connection sends batchesPerRoundTrip batches in each round trip, within the following bounds on their interval.
	batchesPerRoundTrip                        = 4
	minimumBatchInterval, maximumBatchInterval = 200 * time.Microsecond, time.Millisecond
	// A connection is busy if it had a call of Write, which is one frame, for each interval of the last rateWindow.
	rateWindow = 50 * time.Millisecond
)

// batchingConn combines the writes to a stream of a Transport, because a packet costs both ends more than a short statement.
type batchingConn struct {
	net.Conn
	// roundTripTime is zero until it is known.
	roundTripTime atomic.Int64

	mutex      sync.Mutex
	changed    sync.Cond
	buffer     []byte
	writeCount int
	isClosed   bool
}

func newBatchingConn(stream net.Conn) *batchingConn {
	c := &batchingConn{Conn: stream}
	c.changed.L = &c.mutex
	go c.writeBatches()
	return c
}

func (c *batchingConn) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for len(c.buffer) >= maximumBatchSize && !c.isClosed {
		c.changed.Wait()
	}
	if c.isClosed {
		return 0, net.ErrClosed
	}
	c.buffer = append(c.buffer, data...)
	c.writeCount++
	c.changed.Broadcast()
	return len(data), nil
}

// takeBatch waits for unsent bytes, and reuses spare for the next ones. writeCount is zero after Close.
func (c *batchingConn) takeBatch(spare []byte) (batch []byte, writeCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.writeCount == 0 && !c.isClosed {
		c.changed.Wait()
	}
	batch, writeCount, c.buffer, c.writeCount = c.buffer, c.writeCount, spare[:0], 0
	c.changed.Broadcast()
	return batch, writeCount
}

// computeBatchInterval returns zero where waiting would delay a message without collecting another.
func computeBatchInterval(roundTripTime, timeBetweenWrites time.Duration) time.Duration {
	interval := min(roundTripTime/batchesPerRoundTrip, maximumBatchInterval)
	if interval < minimumBatchInterval || interval < timeBetweenWrites {
		return 0
	}
	return interval
}

func (c *batchingConn) writeBatches() {
	defer c.Close()
	var interval time.Duration
	windowStart, windowWriteCount := time.Now(), 0
	for batch, writeCount := c.takeBatch(nil); writeCount > 0; batch, writeCount = c.takeBatch(batch) {
		start := time.Now()
		if _, err := c.Conn.Write(batch); err != nil {
			return
		}
		if windowWriteCount += writeCount; start.Sub(windowStart) >= rateWindow {
			interval = computeBatchInterval(time.Duration(c.roundTripTime.Load()), start.Sub(windowStart)/time.Duration(windowWriteCount))
			windowStart, windowWriteCount = start, 0
		}
		time.Sleep(interval - time.Since(start))
	}
}

// Close discards the unsent bytes, and sends no TLS close notification, which could block.
func (c *batchingConn) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isClosed = true
	c.changed.Broadcast()
	return unwrapConnection(c.Conn).Close()
}
