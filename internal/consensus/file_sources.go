package consensus

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/transload/transload/internal/consensus/bulk"
)

// orderSources prefers the peers in zone, and then the followers that have applied index. Ties are in random order.
func orderSources(peers []reachablePeer, zone string, index uint64) (sources []bulk.Source) {
	computePenalty := func(source reachablePeer) uint64 {
		return 2*encodeFlag(source.Zone != zone) + encodeFlag(source.appliedIndex < index || source.role == RoleLeader)
	}
	peers = slices.Clone(peers)
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	slices.SortStableFunc(peers, func(a, b reachablePeer) int { return cmp.Compare(computePenalty(a), computePenalty(b)) })
	for _, source := range peers {
		sources = append(sources, bulk.Source{Address: source.PeerAddress})
	}
	return sources
}

// listCatchUpRelays returns at most one source, for a zone that is behind as a whole. Its member that has applied most fetches
// the files of the entry at index from the leader, and relays them to the others. One that is far ahead is an ordinary source.
func listCatchUpRelays(self Member, peers []reachablePeer, index uint64) []bulk.Source {
	relay, leaderAddress := reachablePeer{self, report{appliedIndex: index - 1}}, ""
	for _, other := range peers {
		switch {
		case other.Zone != self.Zone && other.role == RoleLeader:
			leaderAddress = other.PeerAddress
		case other.Zone == self.Zone && cmp.Or(cmp.Compare(other.appliedIndex, relay.appliedIndex), cmp.Compare(other.ID, relay.ID)) > 0:
			relay = other
		}
	}
	if leaderAddress == "" || self.Zone == "" || relay.ID == self.ID || relay.appliedIndex > index+prefetchEntryCount {
		return nil
	}
	return []bulk.Source{{Address: relay.PeerAddress, Upstream: leaderAddress}}
}
