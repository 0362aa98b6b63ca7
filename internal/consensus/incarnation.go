package consensus

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/transload/transload/internal/base/diskfile"
	"github.com/transload/transload/internal/transport"
)

// A witness covers only what a member did on its own machine. A copy of the directory that starts elsewhere has no
// witness, and therefore takes a higher incarnation number. Its peers store that number, and refuse the Raft links of
// a lower one, which then discards its witness. If a voter does not answer the copy, the number goes into the log as well.
// Each quorum with an earlier copy then has a member with that entry, who votes for no log without it.

const (
	incarnationsName          = "incarnations"
	incarnationsFormatVersion = 1
	// maxUpgradeIncarnation is below every number that beginIncarnation takes from the clock.
	maxUpgradeIncarnation = 1 << 40
	// maxIncarnationStep bounds the random increase of an incarnation that is ahead of the clock.
	maxIncarnationStep = 1 << 24
)

// incarnationTable has the highest incarnation of each peer, by member id.
type incarnationTable struct {
	// writeMutex serializes writers, the goroutines that store the table.
	writeMutex sync.Mutex
	writers    sync.WaitGroup

	mutex        sync.Mutex
	incarnations map[uint64]uint64
}

func (t *incarnationTable) getIncarnation(id uint64) uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.incarnations[id]
}

func (t *incarnationTable) raiseIncarnation(id, incarnation uint64) (isRaised bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if isRaised = incarnation > t.incarnations[id]; isRaised {
		t.incarnations[id] = incarnation
	}
	return isRaised
}

// loadPeerIncarnations treats a corrupt file as empty, since each peer repeats its number when it connects.
func (n *Node) loadPeerIncarnations() error {
	stored, err := diskfile.ReadJSON[map[uint64]uint64](n.config.FS, n.formatPath(incarnationsName), incarnationsFormatVersion)
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, diskfile.ErrCorrupt) {
		return err
	}
	n.peerIncarnations.incarnations = maps.Collect(maps.All(stored))
	return nil
}

// storeIncarnationBefore returns a handler that records the incarnation of the stream's sender, and then calls serve. It waits
// at most an election timeout for the write, since a rebooted peer needs this node's answer even while this disk is full.
func (n *Node) storeIncarnationBefore(serve transport.Handler) transport.Handler {
	return func(ctx context.Context, hello transport.Hello, stream net.Conn) {
		n.stopRecords.observeIncarnation(hello.From, hello.Incarnation)
		// An empty node's response counts for the poll, and the node may be a voter later.
		if clusterID := n.ClusterID(); (clusterID == hello.ClusterID || clusterID == "") && n.peerIncarnations.raiseIncarnation(hello.From, hello.Incarnation) {
			writeContext, endWait := context.WithTimeout(ctx, n.config.ElectionTimeout)
			n.peerIncarnations.writers.Go(func() {
				defer endWait()
				if err := n.writePeerIncarnations(); err != nil {
					n.cancel(err)
				}
			})
			<-writeContext.Done()
		}
		serve(ctx, hello, stream)
	}
}

func (n *Node) writePeerIncarnations() error {
	table := &n.peerIncarnations
	table.writeMutex.Lock()
	defer table.writeMutex.Unlock()
	table.mutex.Lock()
	incarnations := maps.Clone(table.incarnations)
	table.mutex.Unlock()
	return diskfile.WriteJSON(n.config.FS, n.formatPath(incarnationsName), incarnationsFormatVersion, incarnations)
}

// findOwnIncarnation returns the highest incarnation that a peer has stored for the member that asked.
func (s peerStatusSet) findOwnIncarnation() (incarnation uint64) {
	for _, described := range s.descriptions {
		incarnation = max(incarnation, described.RequesterIncarnation)
	}
	return incarnation
}

// beginIncarnation durably invalidates every witness of the directory, and takes an incarnation above previous.
// The clock orders copies that do not know of each other. If it is behind, the peers report the higher number.
func (s *store) beginIncarnation(previous uint64) error {
	s.identity.WatermarkToken, s.identity.Incarnation = rand.Uint64(), uint64(time.Now().UnixMilli())
	if s.identity.Incarnation <= previous {
		// Two starts from copies of one directory must differ, or the second could claim the stopRecord again.
		s.identity.Incarnation = previous + 1 + rand.Uint64N(maxIncarnationStep)
	}
	return s.writeIdentity()
}

// numberUpgradedDirectory gives a directory of an earlier release its first incarnation, and keeps its witness. The number decreases
// with time: of two such copies, the one that is upgraded later was not running in the cluster.
func (s *store) numberUpgradedDirectory() error {
	if s.identity.CountsIncarnations || s.identity.Incarnation != 0 {
		return nil
	}
	s.identity.Incarnation = maxUpgradeIncarnation - uint64(time.Now().UnixMilli()/10)
	return s.writeIdentity()
}

// isSupersededPeer reports whether another copy of the sender's directory has a higher incarnation.
func (n *Node) isSupersededPeer(hello transport.Hello) bool {
	return hello.Incarnation < n.findPeerIncarnation(hello.From)
}

// discardWatermark makes the node verify its directory, in an incarnation above superseding and its own.
func (n *Node) discardWatermark(superseding uint64) error {
	n.logger.Warn("discarding the witness", "cause", errStaleWatermark)
	n.isCurrent = false
	defer n.publishIdentity()
	return errors.Join(n.watermark.Remove(), n.beginIncarnation(max(superseding, n.identity.Incarnation)))
}

// findPeerIncarnation returns the highest incarnation of the member id that has connected or that the log records.
// An uncommitted entry counts, since this node may win an election with it.
func (n *Node) findPeerIncarnation(id uint64) uint64 {
	var recorded Member
	if committed := n.views.load().configuration; committed != nil {
		// The applier reports an entry that cannot be decoded.
		if appended, err := n.findAppendedConfiguration(committed); err == nil {
			recorded, _ = appended.FindByID(id)
		}
	}
	return max(recorded.Incarnation, n.peerIncarnations.getIncarnation(id))
}

// replicateIncarnation has leader commit this node's incarnation, for the members that this node cannot reach.
func (n *Node) replicateIncarnation(ctx context.Context, leader description) error {
	if recorded, _ := n.identity.Configuration.FindByID(n.identity.ID); recorded.Incarnation >= n.identity.Incarnation {
		return nil
	}
	self := n.Self()
	self.Incarnation = n.identity.Incarnation
	response, err := transport.Call[changeResponse](ctx, n.dialService, leader.Member.PeerAddress, changeService, changeRequest{Operation: operationUpdate, Member: self})
	if err == nil && response.Rejection != "" {
		return errors.New(response.Rejection)
	}
	return err
}
