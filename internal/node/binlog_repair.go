package node

import (
	"context"
	"io"
	"iter"
	"net"
	"time"

	"github.com/transload/transload/internal/base/poll"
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
)

func (n *node) backfillBinlogPeriodically(ctx context.Context) {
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
		_ = n.binlog.CopyRange(stream, request) // The peer sees a short stream, or has closed it.
	}
}

// requestBinlogRanges implements binlogserver.PeerRanges.
func (n *node) requestBinlogRanges(ctx context.Context, request binlogserver.RangeRequest) iter.Seq[io.Reader] {
	return func(yield func(io.Reader) bool) {
		status := n.consensus.Status()
		for _, member := range status.Members {
			if !member.Reachable || member.ID == status.ID {
				continue
			}
			dialContext, cancel := context.WithTimeout(ctx, binlogRangeTimeout)
			connection, err := n.consensus.Dial(dialContext, member.Member, binlogRangeService)
			if cancel(); err != nil {
				continue
			}
			stream := transport.IdleLimitedStream{Stream: connection, Timeout: binlogRangeTimeout}
			isDone := transport.WriteJSON(stream, request) == nil && !yield(stream)
			if _ = connection.Close(); isDone {
				return
			}
		}
	}
}
