package consensus

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/transload/transload/internal/consensus/bulk"
)

// The leader sends a file to one follower in each zone, which relays it to the others there. If the file takes much longer than
// the previous one did, other followers become the relays, and each download continues at its offset. See journal/slow-links.md.
const (
	// minimumRelaySize is the size below which the extra hop saves too little.
	minimumRelaySize = 1 << 20
	// relayTimeoutFactor multiplies the duration that a file would have at the previous one's rate.
	relayTimeoutFactor = 3
	// replacedRelayPeriod is how long other followers are preferred to a relay that was replaced.
	replacedRelayPeriod relativeDuration = 120
)

// relayAssignment names the relays of one file.
type relayAssignment struct {
	// relays is keyed by zone. The members of other zones download from the leader.
	relays map[string]Member
	// ctx ends when the file gets another assignment.
	ctx    context.Context
	cancel context.CancelFunc
}

// listSources returns the sources from which member downloads.
func (a *relayAssignment) listSources(member Member, leaderAddress string) []bulk.Source {
	relay := a.relays[member.Zone]
	if relay.ID == 0 || relay.ID == member.ID {
		return []bulk.Source{{Address: leaderAddress}}
	}
	return []bulk.Source{{Address: relay.PeerAddress, Upstream: leaderAddress}, {Address: leaderAddress}}
}

// relayTable has what the leader has observed of its relays.
type relayTable struct {
	mutex sync.Mutex
	// transferCounts has the transfers in progress to or through each member.
	transferCounts   map[uint64]int
	replacementTimes map[uint64]time.Time
	rotation         int
	// secondsPerByte is that of the last relayed file, until it had a quorum.
	secondsPerByte float64
}

func newRelayTable() *relayTable {
	return &relayTable{transferCounts: map[uint64]int{}, replacementTimes: map[uint64]time.Time{}}
}

// assignRelays selects a relay in each zone with several reachable followers.
func (n *Node) assignRelays(fileSize int64) *relayAssignment {
	assignment, table := &relayAssignment{relays: map[string]Member{}}, n.relays
	assignment.ctx, assignment.cancel = context.WithCancel(context.Background())
	if fileSize < minimumRelaySize {
		return assignment
	}
	peersByZone := map[string][]reachablePeer{}
	for _, other := range n.listReachablePeers() {
		peersByZone[other.Zone] = append(peersByZone[other.Zone], other)
	}
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.rotation++
	for zone, peers := range peersByZone {
		if len(peers) > 1 {
			assignment.relays[zone] = table.selectRelayLocked(peers, replacedRelayPeriod.scale(n.config.ElectionTimeout))
		}
	}
	return assignment
}

// selectRelayLocked selects the peer that was replaced least recently, and then has the fewest transfers in progress. Ties rotate.
// A non-voter relays only in place of replaced voters, so that a quorum does not depend on it.
func (t *relayTable) selectRelayLocked(peers []reachablePeer, maximumReplacementAge time.Duration) Member {
	now, offset := time.Now(), t.rotation%len(peers)
	getReplacementAge := func(id uint64) time.Duration { return min(now.Sub(t.replacementTimes[id]), maximumReplacementAge) }
	return slices.MinFunc(slices.Concat(peers[offset:], peers[:offset]), func(a, b reachablePeer) int {
		return cmp.Or(cmp.Compare(getReplacementAge(b.ID), getReplacementAge(a.ID)), cmp.Compare(encodeFlag(a.NeverVotes), encodeFlag(b.NeverVotes)),
			cmp.Compare(t.transferCounts[a.ID], t.transferCounts[b.ID]))
	}).Member
}

// addTransfers counts transfers to the member memberID through the member relayID.
func (t *relayTable) addTransfers(memberID, relayID uint64, count int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.transferCounts[memberID] += count; relayID != memberID {
		t.transferCounts[relayID] += count
	}
}

// setReplacementTime records when the relay relayID was replaced, or clears that with a zero time.
func (t *relayTable) setReplacementTime(relayID uint64, replacementTime time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.replacementTimes[relayID] = replacementTime
}

func (t *relayTable) recordDuration(fileSize int64, duration time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.secondsPerByte = duration.Seconds() / float64(fileSize)
}

func (t *relayTable) estimateDuration(fileSize int64) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return time.Duration(t.secondsPerByte * float64(fileSize) * float64(time.Second))
}

// fileRoute has the current relayAssignment of one file. Only assignment may be used concurrently.
type fileRoute struct {
	node       *Node
	fileSize   int64
	assignment atomic.Pointer[relayAssignment]
	startTime  time.Time
	// expired delivers when the relay is due for replacement. It is nil without a relay.
	expired <-chan time.Time
	timeout time.Duration
}

func (n *Node) newFileRoute(fileSize int64) *fileRoute {
	route := &fileRoute{node: n, fileSize: fileSize, startTime: time.Now()}
	route.startAssignment(max(n.config.ElectionTimeout, relayTimeoutFactor*n.relays.estimateDuration(fileSize)))
	return route
}

func (r *fileRoute) startAssignment(timeout time.Duration) {
	assignment := r.node.assignRelays(r.fileSize)
	r.assignment.Store(assignment)
	if r.timeout, r.expired = timeout, nil; len(assignment.relays) > 0 {
		r.expired = time.After(timeout)
	}
}

// replaceRelay doubles the timeout, since all links may have become slow.
func (r *fileRoute) replaceRelay() {
	previous := r.assignment.Load()
	for _, relay := range previous.relays {
		r.node.relays.setReplacementTime(relay.ID, time.Now())
	}
	r.startAssignment(2 * r.timeout)
	previous.cancel()
}

// recordQuorum makes the file's duration the basis of the next timeouts. The members holderIDs were the fastest, so they may relay again.
func (r *fileRoute) recordQuorum(holderIDs []uint64) {
	if len(r.assignment.Load().relays) == 0 {
		return
	}
	r.node.relays.recordDuration(r.fileSize, time.Since(r.startTime))
	for _, id := range holderIDs {
		r.node.relays.setReplacementTime(id, time.Time{})
	}
}
