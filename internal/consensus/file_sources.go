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

// isAwaitingZoneReports reports whether the replica has just started, and a member of its zone may be running without having reported.
func (n *Node) isAwaitingZoneReports() bool {
	if n.config.Zone == "" || n.reports.tickCount.Load() > reportTickCount {
		return false
	}
	current := n.views.load()
	return slices.ContainsFunc(current.configuration.ListPeers(current.id), func(other Member) bool {
		return other.Zone == n.config.Zone && !n.IsReachable(other.ID)
	})
}
