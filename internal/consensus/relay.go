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

// The leader sends a file once, to a follower that relays it to the others. If the file takes much longer than the previous
// one did, another follower becomes the relay, and each download continues at its offset. See journal/slow-links.md.
const (
	// minimumRelaySize is the size below which the extra hop saves too little.
	minimumRelaySize = 1 << 20
	// relayTimeoutFactor multiplies the duration that a file would have at the previous one's rate.
	relayTimeoutFactor = 3
	// replacedRelayPeriod is how long other followers are preferred to a relay that was replaced.
	replacedRelayPeriod relativeDuration = 120
)

// relayAssignment names the relay of one file.
type relayAssignment struct {
	// relay is zero if every member downloads from the leader.
	relay Member
	// ctx ends when the file gets another assignment.
	ctx    context.Context
	cancel context.CancelFunc
}

// listSources returns the sources from which the member memberID downloads.
func (a *relayAssignment) listSources(memberID uint64, leaderAddress string) []bulk.Source {
	if a.relay.ID == 0 || a.relay.ID == memberID {
		return []bulk.Source{{Address: leaderAddress}}
	}
	return []bulk.Source{{Address: a.relay.PeerAddress, Upstream: leaderAddress}, {Address: leaderAddress}}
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

// assignRelay selects the follower that was replaced least recently, and then has the fewest transfers in progress. Ties rotate.
func (n *Node) assignRelay(fileSize int64) *relayAssignment {
	assignment, peers, table := &relayAssignment{}, n.listReachablePeers(), n.relays
	assignment.ctx, assignment.cancel = context.WithCancel(context.Background())
	if len(peers) < 2 || fileSize < minimumRelaySize {
		return assignment
	}
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.rotation++
	now, offset := time.Now(), table.rotation%len(peers)
	getReplacementAge := func(id uint64) time.Duration {
		return min(now.Sub(table.replacementTimes[id]), replacedRelayPeriod.scale(n.config.ElectionTimeout))
	}
	assignment.relay = slices.MinFunc(slices.Concat(peers[offset:], peers[:offset]), func(a, b reachablePeer) int {
		return cmp.Or(cmp.Compare(getReplacementAge(b.ID), getReplacementAge(a.ID)), cmp.Compare(table.transferCounts[a.ID], table.transferCounts[b.ID]))
	}).Member
	return assignment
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
	assignment := r.node.assignRelay(r.fileSize)
	r.assignment.Store(assignment)
	if r.timeout, r.expired = timeout, nil; assignment.relay.ID != 0 {
		r.expired = time.After(timeout)
	}
}

// replaceRelay doubles the timeout, since all links may have become slow.
func (r *fileRoute) replaceRelay() {
	previous := r.assignment.Load()
	r.node.relays.setReplacementTime(previous.relay.ID, time.Now())
	r.startAssignment(2 * r.timeout)
	previous.cancel()
}

// recordQuorum makes the file's duration the basis of the next timeouts. The members holderIDs were the fastest, so they may relay again.
func (r *fileRoute) recordQuorum(holderIDs []uint64) {
	if r.assignment.Load().relay.ID == 0 {
		return
	}
	r.node.relays.recordDuration(r.fileSize, time.Since(r.startTime))
	for _, id := range holderIDs {
		r.node.relays.setReplacementTime(id, time.Time{})
	}
}
