package consensus

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPreferredZoneDoesNotUndoASlowDiskHandover(t *testing.T) {
	cluster := newTestCluster(t, 3, withDefaultElectionTimeout)
	preferred := cluster.nodes[2]
	preferred.config.Zone = "near"
	cluster.startAndFound(cluster.nodes...)
	cluster.waitForLeader(cluster.nodes...)
	require.NoError(t, cluster.nodes[0].node().SetPreferredZones(cluster.ctx, []string{"near"}))
	cluster.waitForLeader(preferred)

	// The disk is fast again as soon as the node has handed over, as if the leader's own work had slowed it.
	ctx, endDelay := context.WithCancel(t.Context())
	delaySyncs(ctx, preferred, slowSyncLatency, func() bool { return true })
	leader, term := cluster.waitForLeader(cluster.listOthers(preferred)...)
	endDelay()
	// This exceeds the doubled readiness period and the disk probe.
	for endTime := time.Now().Add((3 * readinessPeriod).scale(defaultElectionTimeout)); time.Now().Before(endTime); {
		cluster.requireStable("the leader stays", func() bool { return leader.node().Status().Term == term })
	}
}
