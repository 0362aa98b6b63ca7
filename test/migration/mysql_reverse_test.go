//go:build mysql

package migration_test

import (
	"fmt"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/testenv/clustertest"
)

func TestReverseStreamFollowsAnotherNodeWhileTheLeaderLacksItsTransactions(t *testing.T) {
	k := newMySQLTakeover(t, 3)
	k.createLedger()
	k.follow()
	k.RunCLI("migrate", "cutover")
	k.execute("STOP REPLICA IO_THREAD FOR CHANNEL 'transload'")
	clustertest.Execute(t, k.connect(k.Leader()), "INSERT INTO entries VALUES (1, 'a')")

	purging := k.Followers()[0]
	purging.Arguments = append(purging.Arguments, "--retention=1s")
	clustertest.Restart(t, purging)
	pool := k.connect(purging)
	clustertest.WaitUntil(t, func() error {
		if missing := queryValue(t, pool, "SELECT GTID_SUBTRACT(@@global.gtid_executed, @@global.gtid_purged)"); missing != "" {
			return fmt.Errorf("%s is not purged", missing)
		}
		return nil
	})
	k.RunCLI("member", "transfer-leader", purging.Address)

	_, leaderPort, err := net.SplitHostPort(purging.Address)
	require.NoError(t, err)
	clustertest.WaitUntil(t, func() error {
		const query = "SELECT CONCAT(COUNT(*), ' ', (SELECT PORT FROM performance_schema.replication_connection_configuration WHERE CHANNEL_NAME = 'transload')) FROM entries"
		if actual := queryValue(t, k.source, query); actual != "1 "+leaderPort {
			return fmt.Errorf("expected one row and the leader's port %s, actual %s", leaderPort, actual)
		}
		return nil
	})
	k.RunCLI("migrate", "rollback")
	k.requireSameData()
	k.requireOnlySourceWritable()
}
