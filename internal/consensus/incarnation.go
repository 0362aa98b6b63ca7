package consensus

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/transload/transload/internal/base/diskfile"
	"github.com/transload/transload/internal/transport"
)

// A witness covers only what a member did on its own machine. A copy of the directory that starts elsewhere has no
// witness, and therefore takes a higher incarnation number. Its peers store that number, and refuse the Raft links of
// a lower one, which then discards its witness.

const (
	incarnationsName          = "incarnations"
	incarnationsFormatVersion = 1
)

// incarnationTable has the highest incarnation of each peer, by member id.
type incarnationTable struct {
	writeLock *semaphore.Weighted
	// stored is replaced, never modified.
	stored atomic.Pointer[map[uint64]uint64]
}

func (t *incarnationTable) getIncarnation(id uint64) uint64 { return (*t.stored.Load())[id] }

// loadPeerIncarnations treats a corrupt file as empty, since each peer repeats its number when it connects.
func (n *Node) loadPeerIncarnations() error {
	stored, err := diskfile.ReadJSON[map[uint64]uint64](n.config.FS, n.formatPath(incarnationsName), incarnationsFormatVersion)
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, diskfile.ErrCorrupt) {
		return err
	}
	n.peerIncarnations.writeLock = semaphore.NewWeighted(1)
	n.peerIncarnations.stored.Store(&stored)
	return nil
}

// storeIncarnationBefore returns a handler that calls serve once the incarnation of the stream's sender is durable.
func (n *Node) storeIncarnationBefore(serve transport.Handler) transport.Handler {
	return func(ctx context.Context, hello transport.Hello, stream net.Conn) {
		if n.storePeerIncarnation(ctx, hello) != nil {
			_ = stream.Close()
			return
		}
		serve(ctx, hello, stream)
	}
}

func (n *Node) storePeerIncarnation(ctx context.Context, hello transport.Hello) error {
	table := &n.peerIncarnations
	if hello.Incarnation <= table.getIncarnation(hello.From) || hello.ClusterID != n.ClusterID() {
		return nil
	}
	// A write waits for as long as the disk is full, and the peer's retries must not accumulate behind it.
	ctx, cancel := context.WithTimeout(ctx, peerCallTimeout.scale(n.config.ElectionTimeout))
	defer cancel()
	if err := table.writeLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer table.writeLock.Release(1)
	if hello.Incarnation <= table.getIncarnation(hello.From) {
		return nil
	}
	next := maps.Collect(maps.All(*table.stored.Load()))
	next[hello.From] = hello.Incarnation
	if err := diskfile.WriteJSON(n.config.FS, n.formatPath(incarnationsName), incarnationsFormatVersion, next); err != nil {
		n.cancel(err)
		return err
	}
	table.stored.Store(&next)
	return nil
}

// findOwnIncarnation returns the highest incarnation that a peer has stored for the member that asked.
func (s peerStatusSet) findOwnIncarnation() (incarnation uint64) {
	for _, described := range s.descriptions {
		incarnation = max(incarnation, described.AskerIncarnation)
	}
	return incarnation
}

// beginIncarnation durably invalidates every witness of the directory, and takes an incarnation above previous.
// The clock orders copies that do not know of each other. If it is behind, the peers report the higher number.
func (s *store) beginIncarnation(previous uint64) error {
	s.identity.WitnessToken, s.identity.Incarnation = rand.Uint64(), max(previous+1, uint64(time.Now().UnixMilli()))
	return s.writeIdentity()
}
