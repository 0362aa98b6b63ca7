package archive

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/testenv/clustertest"
)

func executeOnLeader(t *testing.T, cluster *clustertest.Cluster, statements ...string) {
	t.Helper()
	clustertest.Execute(t, clustertest.Connect(t, cluster.Leader().Endpoint, ""), statements...)
}

func waitUntilFollowed(t *testing.T, primary, standby *clustertest.Cluster) {
	t.Helper()
	query := "SELECT GTID_SUBSET('" + queryValues(t, primary, "SELECT @@gtid_executed")[0] + "', @@gtid_executed)"
	waitUntilTrue(t, "the standby has the primary's transactions", func() bool {
		standby.RunCLI("migrate", "wait")
		return queryValues(t, standby, query)[0] == "1"
	})
}

func TestSwitchoverAndBackLosesAndRepeatsNothing(t *testing.T) {
	t.Parallel()
	primary, standby, location := clustertest.Start(t, 3), clustertest.New(t, 3), t.TempDir()
	traffic := startApplication(t, slices.Concat(primary.Endpoints(), standby.Endpoints())...)
	executeOnLeader(t, primary, "CREATE DATABASE d", "CREATE USER clerk", "CREATE TABLE d.keyless (n INT) PARTITION BY HASH (n) PARTITIONS 2",
		"CREATE TABLE d.parents (id SERIAL, name CHAR(3) CHARSET latin1)", "CREATE TABLE d.ticks (id SERIAL)", "CREATE VIEW d.v AS SELECT * FROM d.parents",
		"CREATE TABLE d.children (parent BIGINT UNSIGNED, FOREIGN KEY (parent) REFERENCES d.parents (id) ON DELETE CASCADE)",
		"CREATE TRIGGER d.add_child AFTER INSERT ON d.parents FOR EACH ROW INSERT INTO d.children VALUES (NEW.id)",
		"CREATE EVENT d.tick ON SCHEDULE EVERY 1 SECOND DO INSERT INTO d.ticks VALUES ()")
	enableArchive(primary, location)
	waitUntilArchived(t, primary)
	traffic.waitForCommits(t)
	clustertest.RunCLI(t, clustertest.AppendNodeFlags(t, standby.Nodes[0], "restore", "--input", location, "--read-only")...)
	standby.StartNodes()
	standby.RunCLI("standby", "start", "--source", "mysql://root@"+primary.Nodes[0].Address)

	for round := range 2 {
		executeOnLeader(t, primary, "INSERT INTO d.keyless (n) VALUES (1), (1), (2)", "UPDATE d.keyless SET n = n + 1 LIMIT 2",
			"INSERT INTO d.parents (name) VALUES ('é'), ('b')", "DELETE FROM d.parents LIMIT 1",
			fmt.Sprintf("ALTER TABLE d.keyless ADD third%d DECIMAL(12,8) AS (n / 3) STORED", round),
			fmt.Sprintf("CREATE TABLE d.copy%d SELECT * FROM d.parents", round), fmt.Sprintf("GRANT SELECT ON d.copy%d TO clerk", round))
		clustertest.Restart(t, []*clustertest.Cluster{primary, standby}[round].Leader())
		tickCount := len(queryValues(t, primary, "SELECT id FROM d.ticks"))
		waitUntilTrue(t, "the event runs on the primary", func() bool { return len(queryValues(t, primary, "SELECT id FROM d.ticks")) > tickCount })
		traffic.waitForCommits(t)
		waitUntilFollowed(t, primary, standby)
		require.Equal(t, queryValues(t, primary, "SHOW GRANTS FOR clerk"), queryValues(t, standby, "SHOW GRANTS FOR clerk"))
		require.Zero(t, standby.Status().Migration.RecopyCount)
		_, err := clustertest.Connect(t, standby.Leader().Endpoint, "").Exec("CREATE DATABASE rejected")
		require.EqualValues(t, sqlerror.OptionPrevents, sqlclient.GetErrorNumber(err))
		for range 2 { // The command may be repeated.
			t.Log(standby.RunCLI("standby", "switchover", "--timeout=100s", "--primary", primary.FormatAddresses(), "--reverse-source", "mysql://root@"+standby.Nodes[1].Address))
		}
		primary, standby = standby, primary
	}
	traffic.waitForCommits(t)
	traffic.Stop()
	waitUntilFollowed(t, primary, standby)
	standby.RunCLI("migrate", "verify")
	waitUntilArchived(t, primary)
	restored, _ := restoreCluster(t, location)
	for _, cluster := range []*clustertest.Cluster{primary, standby, restored} {
		traffic.requirePrefix(t, cluster.Leader(), time.Now())
	}

	require.NoError(t, primary.Kill(t.Context()))
	standby.RunCLI("migrate", "promote", "--external-fence", "--accept-data-loss")
	executeOnLeader(t, standby, "CREATE DATABASE promoted")
}

func TestStandbyRequiresAnEarlierStateOfThePrimary(t *testing.T) {
	t.Parallel()
	primary, directory := clustertest.Start(t, 1), t.TempDir()
	executeOnLeader(t, primary, "CREATE DATABASE d")
	primary.RunCLI("backup", "--output", directory)
	copied, _ := restoreCluster(t, directory)
	startStandby := func(source *clustertest.Cluster) string {
		return runFailingCLI(t, "standby", "start", "--cluster", copied.FormatAddresses(), "--source", source.Nodes[0].FormatURL())
	}
	require.Contains(t, startStandby(primary), "in mode open")
	require.Contains(t, startStandby(copied), "not another Transload cluster")
	executeOnLeader(t, copied, "CREATE DATABASE own", "SET GLOBAL super_read_only = ON")
	require.Contains(t, startStandby(primary), "has transactions that")
	require.Contains(t, runFailingCLI(t, "standby", "switchover", "--cluster", copied.FormatAddresses(), "--primary", primary.FormatAddresses(),
		"--reverse-source", copied.Nodes[0].FormatURL()), "not a standby of")
}
