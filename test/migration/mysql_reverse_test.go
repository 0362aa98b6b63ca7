//go:build mysql

package migration_test

import (
	"fmt"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/clustertest"
	"github.com/transload/transload/internal/testenv/mysqltest"
)

func TestReverseStreamFollowsAnotherNodeWhileTheLeaderLacksItsTransactions(t *testing.T) {
	k := newMySQLTakeover(t, 3)
	k.createLedger()
	k.follow()
	k.RunCLI("migrate", "cutover")
	k.execute("STOP REPLICA IO_THREAD FOR CHANNEL 'transload'")
	clustertest.Execute(t, k.connect(k.Leader()), "INSERT INTO entries VALUES (1, 'a')")

	purging := k.Followers()[0]
	// Only the size limit purges what the old source lacks, and never the active file, which the short retention ends.
	purging.Arguments = append(purging.Arguments, "--retention=1s", "--binlog-max-size=1")
	clustertest.Restart(t, purging)
	pool, leaderPool := k.connect(purging), k.connect(k.Leader())
	inserted := queryValue(t, leaderPool, "SELECT @@global.gtid_executed")
	clustertest.WaitUntil(t, func() error {
		clustertest.Execute(t, leaderPool, "UPDATE entries SET id = id + 1")
		if missing := queryValue(t, pool, "SELECT GTID_SUBTRACT('"+inserted+"', @@global.gtid_purged)"); missing != "" {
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

func TestRollbackComparesRowsAfterAnApplierError(t *testing.T) {
	const workers = " FROM performance_schema.replication_applier_status_by_worker WHERE LAST_ERROR_NUMBER <> 0"
	k := newMySQLTakeover(t, 1)
	k.createLedger()
	k.follow()
	k.RunCLI("migrate", "cutover")
	k.executeUnlogged("INSERT INTO entries VALUES (1, 'a')")
	clustertest.Execute(t, k.connect(k.Leader()), "INSERT INTO entries VALUES (1, 'a'), (2, 'b')")
	k.waitForStatus(func(status migration.Status) bool {
		return status.ReverseStream != nil && strings.Contains(status.ReverseStream.Error, "Duplicate entry")
	})
	k.execute("STOP REPLICA", "SET gtid_next = '"+queryValue(t, k.source, "SELECT APPLYING_TRANSACTION"+workers)+"'", "BEGIN", "COMMIT",
		"SET gtid_next = AUTOMATIC", "START REPLICA")
	k.requireRejection("`shop`.`entries`: row (id=2) is only in the cluster", "migrate", "rollback")
	k.requireOnlyClusterWritable()
}

func TestCutoverAndRollbackRepairTheirOwnChannels(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.createLedger()
	k.follow()
	k.execute("CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = "+queryValue(t, k.source, "SELECT @@port")+
		", SOURCE_USER = 'transload_probe' FOR CHANNEL 'transload_probe'", "START REPLICA")
	for _, damage := range [][]string{
		{"STOP REPLICA"}, {"STOP REPLICA SQL_THREAD"}, {"STOP REPLICA", "RESET REPLICA ALL"},
		// An interrupted creation leaves a channel without a source.
		{"STOP REPLICA", "RESET REPLICA ALL", "CHANGE REPLICATION SOURCE TO SOURCE_CONNECT_RETRY = 1 FOR CHANNEL 'transload'"},
	} {
		k.RunCLI("migrate", "cutover")
		k.execute(damage...)
		clustertest.Execute(t, k.connect(k.Leader()), "INSERT INTO entries (note) VALUES ('a')")
		k.RunCLI("migrate", "rollback")
		k.requireSameData()
	}
}

func TestStatementsOnLocalAccountsBypassTheOldSource(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.createLedger()
	clustertest.Execute(t, clustertest.Connect(t, k.Leader().Endpoint, ""), "CREATE USER monitor, temporary", "CREATE ROLE observer")
	k.follow()
	cluster := k.connect(k.Leader())
	k.RunCLI("migrate", "cutover")
	clustertest.Execute(t, cluster, "CREATE USER clerk", "ALTER USER clerk ACCOUNT LOCK", "ALTER USER monitor IDENTIFIED BY 'secret'",
		"SET PASSWORD FOR monitor = 'other'", "GRANT SELECT ON entries TO observer", "GRANT observer TO monitor", "SET DEFAULT ROLE observer TO monitor",
		"REVOKE observer FROM monitor", "RENAME USER monitor TO watcher", "GRANT PROCESS ON *.* TO watcher", "DROP USER temporary")
	for _, statement := range []string{
		"GRANT observer TO clerk", "DROP USER clerk, watcher", "CREATE USER other DEFAULT ROLE observer",
		"CREATE DEFINER = watcher TRIGGER set_note BEFORE INSERT ON entries FOR EACH ROW SET NEW.note = ''",
	} {
		require.ErrorContains(t, sqlclient.Execute(t.Context(), cluster, statement), "which the old source lacks", statement)
	}
	k.RunCLI("migrate", "rollback")
	const query = "SELECT GROUP_CONCAT(user, account_locked ORDER BY user) FROM mysql.user WHERE user IN ('clerk', 'watcher', 'temporary')"
	require.Equal(t, "clerkY", queryValue(t, k.source, query))
	k.RunCLI("migrate", "cutover")
	require.Equal(t, "clerkY,watcherN", queryValue(t, cluster, query))
}

func TestRollbackAfterChangesOfTheMigrationAccount(t *testing.T) {
	k, _ := newRestartableTakeover(t, 1, mysqltest.NoDefaults)
	k.execute("CREATE USER mover IDENTIFIED BY 'first-password'", "GRANT ALTER, CONNECTION_ADMIN, SELECT, SHOW VIEW, TRIGGER, EVENT, RELOAD, PROCESS, REPLICATION SLAVE, "+
		"REPLICATION CLIENT, SYSTEM_VARIABLES_ADMIN, REPLICATION_SLAVE_ADMIN ON *.* TO mover")
	k.sourceEndpoint.User, k.sourceEndpoint.Password = "mover", "first-password"
	k.follow()
	k.RunCLI("migrate", "cutover")
	cluster := k.connect(k.Leader())
	for _, privilege := range []string{"SYSTEM_VARIABLES_ADMIN", "ALTER", "CONNECTION_ADMIN", "RELOAD"} {
		clustertest.Execute(t, cluster, "REVOKE "+privilege+" ON *.* FROM mover")
		k.requireRejection("can no longer lift the fence", "migrate", "rollback")
		k.requireOnlyClusterWritable()
		clustertest.Execute(t, cluster, "GRANT "+privilege+" ON *.* TO mover")
	}

	clustertest.Execute(t, cluster, "ALTER USER mover IDENTIFIED BY 'second-password'", "DELETE FROM totals")
	k.waitForCondition(k.source, "COUNT(*) = 0 FROM totals")
	k.sourceEndpoint.Password = "second-password"
	k.RunCLI("migrate", "resume", "--source", k.sourceEndpoint.FormatURL())
	k.RunCLI("migrate", "rollback")
	k.requireOnlySourceWritable()

	k.RunCLI("migrate", "cutover")
	clustertest.Execute(t, cluster, "REVOKE REPLICATION_SLAVE_ADMIN ON *.* FROM mover")
	k.requireRejection("can no longer lift the fence", "migrate", "rollback")
}
