package source

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"sync"
	"time"
)

// The rates are in bytes per second. See journal/catch-up.md and journal/source-cpu.md.
const (
	// slowLinkRate is what one core of the source can compress or hash with time to spare.
	slowLinkRate = 50e6
	// Above these rates of the link, compression is never faster. The source compresses each connection on one thread.
	streamCompressionThreshold  = 150e6
	watcherCompressionThreshold = 350e6
	// fastLinkRate is more than a load can use.
	fastLinkRate     = 1e9
	linkRateLifetime = 10 * time.Minute
	// A pause of either side can make the link seem slow, so such a measurement is repeated sooner.
	slowLinkRateLifetime = time.Minute
)

// link is the network path from the source.
type link struct {
	mutex      sync.Mutex
	rate       float64
	expiryTime time.Time
	// compressedShare is the share of reads that the link's congestion requires to be compressed. costs may call for more.
	compressedShare float64
	costs           transportCosts
	// compressionCredit is the sum of those shares over all reads, less the number of compressed ones.
	compressionCredit float64
	// recentShare is a moving average of those shares over about recentReadCount reads of rows.
	recentShare float64
}

// getLinkRate measures the link unless it has a recent measurement.
func getLinkRate(ctx context.Context, config Config) (linkRate float64, err error) {
	l := &getUsage(config).link
	l.mutex.Lock()
	linkRate, isCurrent := l.rate, time.Now().Before(l.expiryTime)
	l.mutex.Unlock()
	if isCurrent {
		return linkRate, nil
	}
	// On loopback a low rate means a busy host.
	if host, _, _ := net.SplitHostPort(config.Address); isLoopback(host) {
		return math.Inf(1), nil
	}
	conn, err := Connect(ctx, config)
	if err != nil {
		return 0, err
	}
	defer conn.Close()
	if linkRate, err = conn.measureLinkRate(ctx); err != nil {
		return 0, err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.rate, l.expiryTime = linkRate, time.Now().Add(linkRateLifetime); linkRate < slowLinkRate {
		l.expiryTime = time.Now().Add(slowLinkRateLifetime)
	}
	return linkRate, nil
}

// measureLinkRate returns the highest rate at which a part of a large result arrives, so that neither
// TCP's slow start nor a pause counts. It ends the session.
func (c *Conn) measureLinkRate(ctx context.Context) (peakRate float64, err error) {
	const rowSize, rowsPerPart, maxDuration = 64 << 10, 64, 200 * time.Millisecond
	errMeasured := errors.New("the link is measured")
	var start, partStart time.Time
	rowCount := 0
	err = c.VisitRows(ctx, fmt.Sprintf("SELECT REPEAT('x', %d) FROM %s AS a, %[2]s AS b", rowSize, FormatSequence(20)), func([][]byte) error {
		now := time.Now()
		if start.IsZero() {
			start, partStart = now, now
			return nil
		}
		rowCount++
		isOver := now.Sub(start) > maxDuration
		if rowCount == rowsPerPart || (isOver && peakRate == 0) {
			peakRate = max(peakRate, float64(rowCount*rowSize)/now.Sub(partStart).Seconds())
			rowCount, partStart = 0, now
		}
		if isOver {
			return errMeasured
		}
		return nil
	})
	if errors.Is(err, errMeasured) {
		err = nil
	}
	return peakRate, err
}
