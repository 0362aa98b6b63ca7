package admin

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/transload/transload/internal/consensus"
)

// ErrSeveralClusters means that the addresses of a Client do not tell which cluster is meant.
var ErrSeveralClusters = errors.New("the addresses belong to different clusters")

// clusterSelector decides which of the answers to one round of status requests are from the cluster that the caller has named.
// A restored copy has the same passwords, and may run at the address of a stopped or removed member.
type clusterSelector struct {
	givenAddresses []string
	// previousID is the result of an earlier round, or empty.
	previousID string
	// addressesByID has the given addresses that have answered with a cluster ID. pendingCount have not ended yet.
	addressesByID map[string][]string
	pendingCount  int
}

// addResult takes an empty clusterID for a failed request.
func (s *clusterSelector) addResult(address, clusterID string) {
	if !slices.Contains(s.givenAddresses, address) {
		return
	}
	if s.pendingCount--; clusterID != "" {
		s.addressesByID[clusterID] = append(s.addressesByID[clusterID], address)
	}
}

// accepts requires a cluster that has all given addresses as members, answers at most of them, or is the only one there.
func (s *clusterSelector) accepts(status Status) bool {
	id := status.Reporter.ClusterID
	isForeign := func(address string) bool {
		return !slices.ContainsFunc(status.Nodes, func(member consensus.MemberStatus) bool { return member.SQLAddress == address })
	}
	switch {
	case !slices.ContainsFunc(s.givenAddresses, isForeign), 2*len(s.addressesByID[id]) > len(s.givenAddresses):
		return true
	case s.pendingCount > 0 || len(s.addressesByID) > 1:
		return false
	case len(s.addressesByID) == 0:
		return id == "" || id == s.previousID
	default:
		return id == "" || len(s.addressesByID[id]) > 0
	}
}

// describeConflict returns nil unless several clusters have answered at the given addresses.
func (s *clusterSelector) describeConflict() error {
	if len(s.addressesByID) < 2 {
		return nil
	}
	var groups []string
	for _, id := range slices.Sorted(maps.Keys(s.addressesByID)) {
		groups = append(groups, fmt.Sprintf("cluster %s runs at %s", id, strings.Join(s.addressesByID[id], ", ")))
	}
	return fmt.Errorf("%w: %s; pass only those of one as --cluster", ErrSeveralClusters, strings.Join(groups, ", and "))
}
