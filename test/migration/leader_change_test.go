package migration_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/node/admin"
	"github.com/transload/transload/internal/testenv/clustertest"
)

func TestRepeatedCutoverRequestKeepsItsTimeout(t *testing.T) {
	k := newUpstreamTakeover(t, 1)
	k.createLedger()
	k.follow()
	request := migration.CutoverRequest{Timeout: time.Minute}
	request.SetElapsedTime(time.Minute)
	_, err := admin.CutOver.CallNode(clustertest.NewContext(t), k.Nodes[0].Endpoint, request)
	require.ErrorContains(t, err, "timeout of 1m0s expired")
	k.requireOnlySourceWritable()
}

func TestRecopyAndPromotionLoseNothingAtLeaderCrashes(t *testing.T) {
	t.Parallel()
	upstream := clustertest.StartUpstream(t)
	k := newTakeover(t, upstream.Endpoint, 3)
	k.createLedger()
	clients := k.startTraffic()
	k.follow()
	k.RunCLI("migrate", "recopy", "--tables", "freight.orders,freight.customers")
	for range 2 {
		clustertest.Restart(t, k.Leader())
		clients.waitForCommits(t)
	}
	k.RunCLI("migrate", "verify")
	k.execute("SET GLOBAL super_read_only = ON")
	k.requireCaughtUp()
	require.NoError(t, upstream.Kill(t.Context()))

	leader := k.Leader()
	waitForPromotion := k.startCLI("migrate", "promote", "--external-fence", "--accept-data-loss")
	clustertest.Restart(t, leader)
	if _, err := waitForPromotion(); err != nil {
		k.RunCLI("migrate", "promote", "--external-fence", "--accept-data-loss") // The outcome was unknown.
	}
	clients.waitForCommits(t)
	clustertest.Restart(t, k.Leader())
	clients.requireExactlyOnce(t, k.Endpoints()...)
}
