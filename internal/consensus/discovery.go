package consensus

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/consensus/membership"
)

// An empty or old directory does not name the members that were added later. Those keep dialing this node, so it
// queries every peer whose Raft links contradict its own configuration.

const (
	// discoveryPeriod is the time after the start within which every running member that can reach this node has dialed it.
	// It exceeds the interval at which TCP repeats a connection request.
	discoveryPeriod relativeDuration = 3
	// unexpectedPeerExpiry is how long an address is queried after its last unexpected link.
	unexpectedPeerExpiry relativeDuration = 10
)

// errDiscoveryIncomplete is worded for Status.WaitingFor.
var errDiscoveryIncomplete = errors.New("connections from members that this node does not know")

var errDiverged = fmt.Errorf("%w: it is an old copy that has run as the only voter, and the cluster has other voters by now; "+
	"it may hold writes that the cluster lacks, so move it away and start this node with an empty one", ErrForeignDirectory)

// unexpectedPeerTable has the addresses of the nodes that dialed this one without being known members, or that refused a Raft link.
type unexpectedPeerTable struct {
	mutex       sync.Mutex
	recordTimes map[string]time.Time
}

func (t *unexpectedPeerTable) recordAddress(address string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.recordTimes == nil {
		t.recordTimes = map[string]time.Time{}
	}
	t.recordTimes[address] = time.Now()
}

// listUnexpectedPeers returns the unexpired addresses that were last recorded after startTime.
func (n *Node) listUnexpectedPeers(startTime time.Time) (addresses []string) {
	table := &n.unexpectedPeers
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for address, recordTime := range table.recordTimes {
		if time.Since(recordTime) > unexpectedPeerExpiry.scale(n.config.ElectionTimeout) {
			delete(table.recordTimes, address)
		} else if recordTime.After(startTime) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// recordIfUnknown has the sender of a Raft link or a poll queried unless it is a member of this node's configuration.
func (n *Node) recordIfUnknown(id uint64, address string) {
	if !n.views.load().hasMember(id) {
		n.unexpectedPeers.recordAddress(address)
	}
}

func (n *Node) isDiscoveryComplete() bool {
	return n.config.PeerAddress == "" || time.Since(n.listenTime) >= discoveryPeriod.scale(n.config.ElectionTimeout)
}

// checkOnlyVoterWatermark discards a witness that the peers contradict. Any other voter is refused by them before it can
// complete a quorum, but the only voter would lead at once.
func (n *Node) checkOnlyVoterWatermark() error {
	for !n.isDiscoveryComplete() {
		n.setWaitingFor("%v", errDiscoveryIncomplete)
		if err := poll.Sleep(n.ctx, n.config.ElectionTimeout/10); err != nil {
			return err
		}
	}
	own := n.identity.Configuration
	result := n.queryPeers(n.ctx, n.identity.ID, own)
	appended, err := n.findAppendedConfiguration(own)
	if err := errors.Join(err, result.checkNotForeign(own)); err != nil {
		return err
	}
	if incarnation := result.findOwnIncarnation(); incarnation > n.identity.Incarnation || result.findNewestConfiguration(appended) != appended {
		return n.discardWatermark(incarnation)
	}
	return nil
}

// monitorUnexpectedPeers also runs while there is a leader, which may be one of an outdated configuration.
func (r *replica) monitorUnexpectedPeers() error {
	for lastQueryTime := (time.Time{}); poll.Sleep(r.ctx, r.node.config.ElectionTimeout/2) == nil; {
		addresses := r.node.listUnexpectedPeers(lastQueryTime)
		if lastQueryTime = time.Now(); len(addresses) > 0 {
			result := r.node.queryAddresses(r.ctx, r.id, addresses)
			if result.hasRestoredNode() {
				result = r.node.queryPeers(r.ctx, r.id, r.node.views.load().configuration)
			}
			if _, err := r.adoptPeerStatus(result); err != nil {
				return err
			}
		}
	}
	return nil
}

// adoptPeerStatus adopts the newest configuration of result, and returns it. It ends the replica if the answers forbid it to continue.
func (r *replica) adoptPeerStatus(result peerStatusSet) (newest *membership.Configuration, err error) {
	err = r.runInLoop(r.ctx, func() {
		if err := r.node.checkDirectory(r.configuration, result, true); err != nil {
			r.stop(err)
		} else if incarnation := result.findOwnIncarnation(); incarnation > r.node.incarnation.Load() {
			r.supersedingIncarnation = incarnation
			r.stop(errStaleWatermark)
		} else {
			newest = result.findNewestConfiguration(r.configuration)
			r.adoptConfiguration(newest)
		}
	})
	return newest, errors.Join(err, r.ctx.Err())
}

// checkDirectory returns an error if result shows that a directory with the configuration own is no prefix of the cluster's history.
// mayHaveLed is false if it has never run as the only voter without evidence that it was current.
func (n *Node) checkDirectory(own *membership.Configuration, result peerStatusSet, mayHaveLed bool) error {
	if err := result.checkNotForeign(own); err != nil || !mayHaveLed || !own.IsOnlyVoter(n.identity.ID) {
		return err
	}
	// No configuration is committed without the only voter.
	appended, err := n.findAppendedConfiguration(own)
	if err == nil && result.findNewestConfiguration(appended) != appended {
		return errDiverged
	}
	return err
}
