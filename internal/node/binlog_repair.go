package node

import (
	"cmp"
	"context"
	"io"
	"iter"
	"net"
	"time"

	"golang.org/x/time/rate"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/consensus"
	"github.com/transload/transload/internal/server/binlogserver"
	"github.com/transload/transload/internal/transport"
)

const (
	// binlogRangeService is the peer service that answers a binlogserver.RangeRequest.
	binlogRangeService     = "binlog-range"
	binlogRangeTimeout     = 5 * time.Second
	binlogBackfillInterval = 10 * time.Second
	// binlogRestoreInterval replaces binlogBackfillInterval while the log is known to be incomplete.
	binlogRestoreInterval = 250 * time.Millisecond
	// binlogSendTimeout allows for a receiver with a low rate limit, whose socket takes the next bytes only after megabytes.
	binlogSendTimeout = 2 * time.Minute
	// The node already votes during its backfill, so that leaves most of the snapshot's rate to the commits.
	backfillRateDivisor = 4
	binlogBurstSize     = 1 << 20
)

// backfillLimiterKey is the context key of the *rate.Limiter of a backfill for which nobody waits.
type backfillLimiterKey struct{}

// newBinlogLimiter returns a limiter for a fraction of --snapshot-rate.
func (n *node) newBinlogLimiter(divisor rate.Limit) *rate.Limiter {
	return rate.NewLimiter(rate.Limit(cmp.Or(n.Consensus.SnapshotBytesPerSecond, consensus.DefaultSnapshotBytesPerSecond))/divisor, binlogBurstSize)
}

// pacedReader takes a token of limiter for each byte.
type pacedReader struct {
	ctx     context.Context
	input   io.Reader
	limiter *rate.Limiter
}

func (r pacedReader) Read(buffer []byte) (int, error) {
	count, err := r.input.Read(buffer[:min(len(buffer), r.limiter.Burst())])
	return count, cmp.Or(err, r.limiter.WaitN(r.ctx, count))
}

func (n *node) backfillBinlogPeriodically(ctx context.Context) {
	ctx = context.WithValue(ctx, backfillLimiterKey{}, n.newBinlogLimiter(backfillRateDivisor))
	for lastTime, err := time.Now(), error(nil); poll.Sleep(ctx, binlogRestoreInterval) == nil; {
		if time.Since(lastTime) < binlogBackfillInterval && (err != nil || !n.binlog.GetExtent().IsRestoring) {
			continue
		}
		if err = n.binlog.Backfill(ctx); err != nil {
			n.Logger.Error("failed to restore earlier binlog files", "error", err)
		}
		lastTime = time.Now()
	}
}

func (n *node) serveBinlogRange(connection net.Conn) {
	stream := transport.IdleLimitedStream{Stream: connection, Timeout: binlogRangeTimeout}
	if request, err := transport.ReadJSON[binlogserver.RangeRequest](stream); err == nil {
		stream.Timeout = binlogSendTimeout
		_ = n.binlog.CopyRange(stream, request) // The peer sees a short stream, or has closed it.
	}
}

// requestBinlogRanges implements binlogserver.PeerRanges.
func (n *node) requestBinlogRanges(ctx context.Context, request binlogserver.RangeRequest) iter.Seq[io.Reader] {
	return func(yield func(io.Reader) bool) {
		limiter, isBackground := ctx.Value(backfillLimiterKey{}).(*rate.Limiter)
		if !isBackground {
			limiter = n.newBinlogLimiter(1)
		}
		for _, member := range n.consensus.ListTransferSources() {
			dialContext, cancel := context.WithTimeout(ctx, binlogRangeTimeout)
			connection, err := n.consensus.Dial(dialContext, member, binlogRangeService)
			if cancel(); err != nil {
				continue
			}
			stream := transport.IdleLimitedStream{Stream: connection, Timeout: binlogRangeTimeout}
			isDone := transport.WriteJSON(stream, request) == nil && !yield(pacedReader{ctx, stream, limiter})
			if _ = connection.Close(); isDone {
				return
			}
		}
	}
}
