package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/consensus"
)

func TestOnlyTheNamedClusterIsAccepted(t *testing.T) {
	newStatus := func(id string, addresses ...string) (status Status) {
		status.Reporter.ClusterID = id
		for _, address := range addresses {
			var member consensus.MemberStatus
			member.SQLAddress = address
			status.Nodes = append(status.Nodes, member)
		}
		return status
	}
	original, restored := newStatus("original", "b", "c"), newStatus("restored", "a")
	selector := clusterSelector{givenAddresses: []string{"a", "b", "c"}, addressesByID: map[string][]string{}, pendingCount: 3}
	selector.addResult("a", "restored")
	require.False(t, selector.accepts(restored), "the other addresses have not answered")
	selector.addResult("b", "original")
	require.ErrorIs(t, selector.describeConflict(), ErrSeveralClusters)
	selector.addResult("c", "original")
	require.True(t, selector.accepts(original))
	require.False(t, selector.accepts(restored))

	selector = clusterSelector{givenAddresses: []string{"alias"}, previousID: "original", addressesByID: map[string][]string{}, pendingCount: 1}
	selector.addResult("alias", "")
	require.True(t, selector.accepts(original), "the given node has stopped")
	require.False(t, selector.accepts(restored))
}
