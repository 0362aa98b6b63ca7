package server

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/transload/transload/internal/base/admission"
	"github.com/transload/transload/internal/consensus"
	"github.com/transload/transload/internal/mysql/wire"
	"github.com/transload/transload/internal/sql/engine"
	"github.com/transload/transload/internal/txn"
)

// A transaction is open on the leader, which takes its snapshot. Each response names the index of that snapshot, and the
// follower runs later plain reads on its own state at that index. If it lacks that state, or the read turns out to need
// a lock or the transaction's changes, the read is forwarded like any statement. See journal/follower-reads.md.

// maxDeferredResultSize bounds the part of a result that is buffered, so that the leader can still repeat its statement.
const maxDeferredResultSize = 64 << 10

var errResultTooLarge = fmt.Errorf("the result exceeds %d bytes: %w", maxDeferredResultSize, consensus.ErrNotLeader)

// setSharedSnapshot adopts the snapshot of a response, or nil.
func (c *connection) setSharedSnapshot(next *txn.SharedSnapshot) {
	previous := c.remote.snapshot
	c.remote.snapshot = next
	if previous != nil && next != nil && previous.Index == next.Index {
		next.View = previous.View
		return
	}
	if previous != nil && previous.View != nil {
		previous.View.Close()
	}
	if c.sharedSnapshotTime.Store(nil); next != nil && next.Index != 0 {
		c.sharedSnapshotTime.Store(new(time.Now()))
		next.View = c.server.config.History.FindViewAt(next.Index)
	}
}

func (c *connection) releaseSharedReadLocks() {
	if c.remote.readLocks != nil {
		c.remote.readLocks.ReleaseReadLocks()
		c.remote.readLocks = nil
	}
}

// canReadSharedSnapshot requires a pinned remote session.
func (c *connection) canReadSharedSnapshot(ctx context.Context) bool {
	shared := c.remote.snapshot
	if shared == nil || c.remote.link.ctx.Err() != nil {
		return false
	}
	switch shared.Refresh = nil; {
	case c.session.engine.ReadsLocally():
	case shared.Index != 0 && c.mayReadWithoutQuorum():
		shared.Refresh = c.server.refreshAccounts
	case !c.server.refreshAccounts(ctx): // The read is checked against this node's accounts.
		return false
	case shared.Index == 0:
		c.session.engine.SetReadConfirmed(true)
	}
	if shared.Index == 0 {
		return true
	}
	if shared.View == nil {
		shared.View = c.server.config.History.OpenViewAt(ctx, shared.Index)
	}
	return shared.View != nil
}

// mayReadWithoutQuorum reports whether a read of stored tables in the shared snapshot may use this node's accounts as they are. As on
// the leader, only root may: a node that is cut off cannot learn of a REVOKE. See journal/follower-round-trips.md.
func (c *connection) mayReadWithoutQuorum() bool {
	return c.session.isRoot() && c.proxied == nil && !c.server.lacksAnnouncedAccountChange()
}

// readSharedSnapshot reports false if the statement had no effect and must be forwarded.
func (c *connection) readSharedSnapshot(ctx context.Context, parsed *statement) (result engine.Result, isDone bool, err error) {
	if !c.canReadSharedSnapshot(ctx) {
		return result, false, nil
	}
	defer admission.EndStatement(ctx)
	output, encoder := &deferredResult{client: c.writer, mayStream: len(c.remote.snapshot.ChangedTableIDs) == 0}, c.encoder
	encoder.Packets, c.remote.readLocks = output, c.process.locks.Load()
	c.remote.snapshot.Lifetime, c.remote.snapshot.StartCatalog = c.remote.link.ctx, c.remote.startCatalog
	err = c.session.engine.RunOnSnapshot(c.remote.snapshot, func() (err error) {
		result, err = c.session.engine.Execute(ctx, parsed.engine, parsed.parameters, &encoder)
		return err
	})
	if errors.Is(err, consensus.ErrNotLeader) && !output.isStreaming {
		return result, false, nil
	}
	c.encoder.Started, c.encoder.RowCount = encoder.Started, encoder.RowCount
	if flushErr := output.flush(); flushErr != nil {
		err = flushErr
	}
	return result, true, err
}

// deferredResult is a wire.PacketWriter that buffers up to maxDeferredResultSize, and then streams if mayStream is set.
type deferredResult struct {
	client                 *wire.Writer
	mayStream, isStreaming bool
	// payloads holds the packets, which end at endOffsets.
	payloads   []byte
	endOffsets []int
}

func (r *deferredResult) BeginPacket() []byte { return r.payloads }

func (r *deferredResult) EndPacket(buffer []byte) error {
	r.payloads, r.endOffsets = buffer, append(r.endOffsets, len(buffer))
	switch {
	case len(buffer) <= maxDeferredResultSize:
		return nil
	case r.mayStream:
		return r.flush()
	}
	return errResultTooLarge
}

func (r *deferredResult) flush() error {
	start := 0
	for _, end := range r.endOffsets {
		if err := r.client.WritePacket(r.payloads[start:end]); err != nil {
			return err
		}
		start = end
	}
	r.payloads, r.endOffsets, r.isStreaming = r.payloads[:0], r.endOffsets[:0], true
	return nil
}
