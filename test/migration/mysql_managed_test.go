//go:build mysql

package migration_test

import (
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/testenv/clustertest"
	"github.com/transload/transload/internal/testenv/mysqltest"
)

// These tests use real MySQL, with an account that has the privileges of the master user of RDS and with procedures that have the
// signatures which AWS documents. No managed service takes part.

// followManaged migrates with an account that can neither fence the source nor run replication statements. It returns the output of the check.
func (k *takeover) followManaged() string {
	k.execute(mysqltest.ListManagedAccountStatements("master")...)
	k.createLedger()
	k.writeEntries(k.source, 5)
	// The source must never execute this transaction of the cluster.
	clustertest.Execute(k.t, clustertest.Connect(k.t, k.Leader().Endpoint, ""), "CREATE USER only_on_cluster")
	endpoint := k.sourceEndpoint
	endpoint.User, endpoint.Password = "master", mysqltest.Password
	report := k.RunCLI("migrate", "check", "--source", endpoint.FormatURL())
	k.RunCLI("migrate", "start", "--source", endpoint.FormatURL())
	k.RunCLI("migrate", "wait")
	return report
}

// writeHeartbeat commits what RDS does every five minutes, under its read_only too.
func (k *takeover) writeHeartbeat() {
	k.execute("SET binlog_format = STATEMENT", "USE mysql", "INSERT INTO mysql.rds_heartbeat2(id, value) values (1, 1) ON DUPLICATE KEY UPDATE value = value + 1")
}

func (k *takeover) waitForRunningReverseStream() {
	k.waitForStatus(func(status migration.Status) bool { return status.ReverseStream != nil && status.ReverseStream.Running })
}

// verifyUnderWrites compares both sides while the cluster commits.
func (k *takeover) verifyUnderWrites() {
	pool := k.connect(k.Leader())
	stop := repeatInBackground(k.t, func() error {
		_, err := pool.Exec("INSERT INTO busy () VALUES ()")
		return err
	})
	defer stop()
	for range 3 {
		k.RunCLI("migrate", "verify")
	}
}

func TestManagedSourceFollowsByProcedures(t *testing.T) {
	k := newMySQLTakeover(t, 3, "--performance-schema=OFF")
	k.execute(mysqltest.ListManagedProcedureStatements()...)
	k.execute("CREATE TABLE busy (id INT PRIMARY KEY AUTO_INCREMENT)")
	require.Regexp(t, `A rollback will be possible\. .*--external-fence.*mysql\.rds_`, k.followManaged())
	k.writeHeartbeat()
	k.requireRejection("--external-fence", "migrate", "cutover")

	k.execute("SET GLOBAL read_only = ON")
	require.Contains(t, k.RunCLI("migrate", "cutover", "--external-fence"), "The source follows the cluster")
	k.verifyUnderWrites()
	k.writeHeartbeat()

	require.NoError(t, k.Leader().Kill(t.Context()))
	k.writeEntries(k.connect(k.Leader()), 20)
	clustertest.Execute(t, k.connect(k.Leader()), "ALTER TABLE busy ADD note TEXT", "CREATE TABLE keyless (value INT)", "INSERT INTO keyless VALUES (1), (1)")
	k.waitForCondition(k.source, "COUNT(*) = 2 FROM keyless")
	k.StartNodes()
	require.Empty(t, k.waitForPhase(migration.PhaseCompleted).SourceOnlyGTIDSet)
	k.RunCLI("migrate", "rollback")
	require.Equal(t, "0 0", queryValue(t, k.source, "SELECT CONCAT(COUNT(*), ' ', (SELECT COUNT(*) FROM mysql.user WHERE user = 'only_on_cluster')) "+
		"FROM performance_schema.replication_connection_configuration"))

	k.writeEntries(k.source, 5)
	k.requireCaughtUp()
	k.RunCLI("migrate", "cutover", "--external-fence")
	k.waitForRunningReverseStream()
	k.RunCLI("migrate", "finish", "--keep-source-readable")
	require.Equal(t, "0", queryValue(t, k.source, "SELECT COUNT(*) FROM performance_schema.replication_connection_configuration"))
}

func TestManagedSourceFollowsByStatementsOfTheOperator(t *testing.T) {
	k := newMySQLTakeover(t, 3)
	k.execute("CREATE TABLE busy (id INT PRIMARY KEY AUTO_INCREMENT)")
	require.Regexp(t, `A rollback will be possible\. .*administrator runs`, k.followManaged())
	k.execute("SET GLOBAL read_only = ON")
	output := k.RunCLI("migrate", "cutover", "--external-fence")
	require.NotContains(t, output, "The source follows the cluster")
	k.writeEntries(k.connect(k.Leader()), 5)
	k.requireRejection("repeat `transload migrate cutover`", "migrate", "rollback", "--timeout", "2s")

	// The source follows a follower, which must obey the leader's limit during a comparison.
	_, leaderPort, _ := strings.Cut(k.Leader().Address, ":")
	_, followerPort, _ := strings.Cut(k.Followers()[0].Address, ":")
	var statements []string
	for _, match := range regexp.MustCompile(`(?m)^  (.*);$`).FindAllStringSubmatch(output, -1) {
		statements = append(statements, strings.Replace(match[1], "SOURCE_PORT = "+leaderPort, "SOURCE_PORT = "+followerPort, 1))
	}
	require.Len(t, statements, 3, output)
	password := regexp.MustCompile(`SOURCE_PASSWORD = '(\w+)'`).FindStringSubmatch(output)[1]
	require.NotContains(t, k.RunCLI("status", "--json"), password)

	k.execute(statements[1:]...)
	k.waitForCondition(k.source, "COUNT(*) FROM performance_schema.replication_connection_status WHERE LAST_ERROR_NUMBER <> 0")
	require.Equal(t, "0", queryValue(t, k.source, "SELECT COUNT(*) FROM mysql.user WHERE user = 'only_on_cluster'"))
	k.execute(append([]string{"STOP REPLICA"}, statements...)...)
	k.waitForRunningReverseStream()
	k.verifyUnderWrites()
	require.Contains(t, k.RunCLI("migrate", "rollback"), "Remove its channel")

	// The channel is still connected, and must receive nothing more.
	clustertest.Execute(t, k.connect(k.Leader()), "CREATE USER after_rollback")
	k.waitForCondition(k.source, "COUNT(*) FROM performance_schema.replication_connection_status WHERE SERVICE_STATE <> 'ON'")
	require.Equal(t, "0", queryValue(t, k.source, "SELECT COUNT(*) FROM mysql.user WHERE user = 'after_rollback'"))
	k.writeEntries(k.source, 5)
	k.requireCaughtUp()
}

// The account cannot set a variable or start a channel, and the server has no Performance Schema.
func TestManagedDifferentialMigration(t *testing.T) {
	k, waitForTransactions, stopTraffic := startRandomTraffic(t, *firstSeed, concurrentSessionCount, "--performance-schema=OFF")
	k.execute(append(mysqltest.ListManagedAccountStatements("master"), "GRANT XA_RECOVER_ADMIN ON *.* TO master")...)
	k.sourceEndpoint.User = "master"
	k.migrateWithLeaderCrashes(waitForTransactions, nil, func() {})
	stopTraffic()
	k.requireRecopied()
	k.RunCLI("migrate", "verify")
}

func TestCheckSaysWhetherRollbackIsPossible(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	require.Contains(t, k.RunCLI("migrate", "check", "--source", k.sourceEndpoint.FormatURL()), "A rollback will be possible.\n")
	k.execute("SET GLOBAL innodb_default_row_format = COMPACT")
	require.Regexp(t, "A rollback will not be possible.*innodb_default_row_format", k.RunCLI("migrate", "check", "--source", k.sourceEndpoint.FormatURL()))
}
