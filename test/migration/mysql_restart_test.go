//go:build mysql

package migration_test

import (
	"context"
	"database/sql"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/testenv/clustertest"
	"github.com/transload/transload/internal/testenv/mysqltest"
)

// newRestartableTakeover has a source with the ledger's tables.
func newRestartableTakeover(t *testing.T, nodeCount int, mysqldOptions ...string) (*takeover, *mysqltest.Server) {
	t.Parallel()
	server := mysqltest.Start(t, mysqldOptions...)
	k := newTakeover(t, server.Endpoint, nodeCount)
	k.createLedger()
	return k, server
}

// requireNoWriteDuringRestart crashes and restarts the source while root retries a write without a pause.
func (k *takeover) requireNoWriteDuringRestart(server *mysqltest.Server) {
	k.t.Helper()
	server.Kill()
	pool := server.Connect(k.t, database)
	ctx, stop := context.WithCancel(k.t.Context())
	var writer sync.WaitGroup
	defer writer.Wait()
	defer stop()
	var acceptedCount, rejectedCount atomic.Int64
	writer.Go(func() {
		for ctx.Err() == nil {
			if _, err := pool.ExecContext(ctx, "INSERT INTO entries (note) VALUES ('after the restart')"); err == nil {
				acceptedCount.Add(1)
			} else if number := sqlclient.GetErrorNumber(err); number == errorReadOnly || number == sqlerror.SchemaReadOnly {
				rejectedCount.Add(1)
			}
		}
	})
	require.NoError(k.t, server.Restart(k.t.Context()))
	clustertest.WaitUntil(k.t, func() error {
		if count := acceptedCount.Load() + rejectedCount.Load(); count < 200 {
			return fmt.Errorf("the source has answered only %d writes", count)
		}
		return nil
	})
	require.Zero(k.t, acceptedCount.Load(), "writes that the restarted source accepted")
	k.source = server.Connect(k.t, database)
}

// startPrivilegedWriters has root retry statement on the fenced source without a pause. The result stops that, and requires that no try succeeded.
func (k *takeover) startPrivilegedWriters(statement string) (requireNoWrite func()) {
	ctx, stop := context.WithCancel(k.t.Context())
	var writers sync.WaitGroup
	var acceptedCount atomic.Int64
	for range 4 {
		writers.Go(func() {
			for ctx.Err() == nil {
				// A client that looks for the writable server causes no refusal.
				var isFenced bool
				if k.source.QueryRowContext(ctx, "SELECT @@super_read_only").Scan(&isFenced) != nil || isFenced {
					continue
				}
				if _, err := k.source.ExecContext(k.t.Context(), statement); err == nil {
					acceptedCount.Add(1)
				}
			}
		})
	}
	return func() {
		stop()
		writers.Wait()
		require.Zero(k.t, acceptedCount.Load(), "writes that the old source accepted")
	}
}

func TestRepairOfTheOldSourceAdmitsNoPrivilegedWrite(t *testing.T) {
	runOnBothMySQLVersions(t, func(t *testing.T, k *takeover) {
		k.execute("CREATE TABLE pages (id INT AUTO_INCREMENT PRIMARY KEY, body VARCHAR(2000)) ENGINE = MyISAM MAX_ROWS = 10 AVG_ROW_LENGTH = 10",
			"CREATE TABLE visits (id SERIAL)", "SET GLOBAL init_slave = 'DO \"é\"'")
		k.follow()
		k.RunCLI("migrate", "cutover", "--source-restarts-read-only")
		requireNoWrite := k.startPrivilegedWriters("INSERT INTO visits VALUES ()")
		cluster := k.connect(k.Leader())
		clustertest.Execute(t, cluster, "INSERT INTO pages (body) VALUES ('')"+strings.Repeat(", (REPEAT('a', 1000))", 200), "DELETE FROM pages WHERE id = 1")
		k.waitForCondition(k.source, "GTID_SUBSET('"+readExecutedSet(t, cluster).String()+"', @@global.gtid_executed)")
		requireNoWrite()
		require.Equal(t, `DO "é" transload`, queryValue(t, k.source,
			"SELECT CONCAT(@@init_slave, ' ', GROUP_CONCAT(CHANNEL_NAME)) FROM performance_schema.replication_applier_status"))
	})
}

func TestFenceOfANewDatabaseAdmitsNoPrivilegedWrite(t *testing.T) {
	k, _ := newRestartableTakeover(t, 1, mysqltest.NoDefaults)
	k.follow()
	k.RunCLI("migrate", "cutover")
	requireNoWrite := k.startPrivilegedWriters("CREATE USER IF NOT EXISTS late")
	clustertest.Execute(t, k.connect(k.Leader()), "CREATE DATABASE `tenant é;'`")
	k.waitForCondition(k.source, "COUNT(*) = 2 AND @@super_read_only FROM information_schema.SCHEMATA_EXTENSIONS WHERE OPTIONS <> ''")
	requireNoWrite()
	k.RunCLI("migrate", "rollback")
	k.requireReadOnlyDatabases()
}

func TestInterruptedMaintenanceIsUndone(t *testing.T) {
	k, _ := newRestartableTakeover(t, 1, mysqltest.NoDefaults)
	k.follow()
	k.RunCLI("migrate", "cutover")
	k.armFailpoint("during-maintenance", "")
	clustertest.Execute(t, k.connect(k.Leader()), "CREATE DATABASE tenant")
	k.waitForFailpoint("during-maintenance")
	require.Equal(t, "1", queryValue(t, k.source, "SELECT @@super_read_only AND @@init_slave <> ''"))
	k.StartNodes()
	k.RunCLI("migrate", "rollback")
	k.requireReadOnlyDatabases()
	require.Equal(t, "0", queryValue(t, k.source, "SELECT CONCAT(@@init_slave, COUNT(*)) FROM performance_schema.replication_applier_status"))
}

func (k *takeover) listReadOnlyDatabases() []string {
	names, err := sqlclient.QueryColumn(k.t.Context(), k.source, "SELECT SCHEMA_NAME FROM information_schema.SCHEMATA_EXTENSIONS WHERE OPTIONS <> ''")
	require.NoError(k.t, err)
	return names
}

func (k *takeover) requireReadOnlyDatabases(expected ...string) {
	k.t.Helper()
	require.ElementsMatch(k.t, expected, k.listReadOnlyDatabases())
}

func TestFenceSurvivesRestartAfterFinish(t *testing.T) {
	t.Parallel()
	for name, options := range map[string][]string{
		"option file": nil, "no defaults": {mysqltest.NoDefaults},
		"option file without performance schema": {"--performance-schema=OFF"}, "no defaults without performance schema": {mysqltest.NoDefaults, "--performance-schema=OFF"},
	} {
		t.Run(name, func(t *testing.T) {
			k, server := newRestartableTakeover(t, 1, options...)
			k.follow()
			k.RunCLI("migrate", "cutover", "--no-reverse-stream")
			require.Contains(t, k.listReadOnlyDatabases(), database)
			k.RunCLI("migrate", "finish")
			k.requireNoWriteDuringRestart(server)
			k.requireSameData()
		})
	}
}

func TestSchemaFenceAdmitsTheReverseStreamAndIsLiftedByRollback(t *testing.T) {
	k, server := newRestartableTakeover(t, 1, mysqltest.NoDefaults)
	k.execute("CREATE DATABASE archive", "ALTER SCHEMA archive READ ONLY = 1", "CREATE DATABASE `odd``name`", "CREATE DATABASE other")
	clients := k.startTraffic()
	k.follow()
	k.RunCLI("migrate", "cutover")
	k.requireOnlyClusterWritable()
	k.requireNoWriteDuringRestart(server)
	k.waitForSourceFence()
	clustertest.Execute(t, k.connect(k.Leader()), "ALTER TABLE totals ADD COLUMN note TEXT", "CREATE TABLE added (id INT PRIMARY KEY)",
		"INSERT INTO added VALUES (1)", "RENAME TABLE added TO renamed", "CREATE VIEW other.v AS SELECT 1", "TRUNCATE totals",
		"CREATE PROCEDURE p() SELECT 1", "CREATE TRIGGER g BEFORE INSERT ON renamed FOR EACH ROW SET NEW.id = NEW.id + 1", "DROP TRIGGER g",
		"ALTER DATABASE shop CHARACTER SET latin1", "DROP DATABASE other")
	k.RunCLI("migrate", "rollback")
	k.requireReadOnlyDatabases("archive")
	k.requireOnlySourceWritable()
	clients.requireExactlyOnce(t, k.sourceEndpoint)
	require.Empty(t, k.Status().Migration.SourceOnlyGTIDSet)
	require.Equal(t, "2", queryValue(t, k.source, "SELECT id + 1 FROM renamed"))
}

func TestSchemaFenceEndsOnlySessionsThatBlockIt(t *testing.T) {
	k, _ := newRestartableTakeover(t, 1, mysqltest.NoDefaults)
	k.execute("CREATE DATABASE other", "CREATE TABLE other.kept (id INT PRIMARY KEY)")
	k.follow("--databases", database)
	idle, elsewhere, reader, writer := k.openSession(k.source), k.openSession(k.source), k.openSession(k.source), k.openSession(k.source)
	clustertest.Execute(t, elsewhere, "BEGIN", "SELECT * FROM other.kept")
	clustertest.Execute(t, reader, "BEGIN", "SELECT * FROM totals")
	clustertest.Execute(t, writer, "BEGIN", "INSERT INTO entries (note) VALUES ('open')")
	// These readers return as soon as they are killed.
	ctx, stop := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	defer readers.Wait()
	defer stop()
	for range 4 {
		readers.Go(func() {
			for ctx.Err() == nil {
				_, _ = k.source.ExecContext(ctx, "SELECT SLEEP(600) FROM totals")
			}
		})
	}
	k.RunCLI("migrate", "cutover")
	k.requireReadOnlyDatabases(database)
	for _, session := range []*sql.Conn{reader, writer} {
		_, err := session.ExecContext(t.Context(), "COMMIT")
		require.Error(t, err)
	}
	clustertest.Execute(t, idle, "SELECT * FROM totals")
	clustertest.Execute(t, elsewhere, "COMMIT")
	k.requireSameData()
	k.RunCLI("migrate", "rollback")
	k.requireOnlySourceWritable()
}

// The leader dies between two databases, while super_read_only is off.
func TestSchemaFenceIsCompletedAndLiftedAfterLeaderCrashes(t *testing.T) {
	k, _ := newRestartableTakeover(t, 3, mysqltest.NoDefaults)
	k.execute("CREATE DATABASE other")
	clients := k.startTraffic()
	k.follow()
	k.armFailpoint("after-alter-schema", "")
	k.RunCLI("migrate", "cutover", "--timeout", "2m")
	k.waitForFailpoint("after-alter-schema")
	k.StartNodes()
	k.requireOnlyClusterWritable()
	require.Subset(t, k.listReadOnlyDatabases(), []string{database, "other"})

	k.armFailpoint("after-alter-schema", "")
	k.RunCLI("migrate", "rollback", "--timeout", "2m")
	k.waitForFailpoint("after-alter-schema")
	k.requireReadOnlyDatabases()
	clients.requireExactlyOnce(t, k.sourceEndpoint)
}

func TestExpiredCutoverLiftsSchemaFenceAfterSourceRestart(t *testing.T) {
	k, server := newRestartableTakeover(t, 3, mysqltest.NoDefaults)
	k.follow()
	k.expireFencedAttempt(func() { k.requireNoWriteDuringRestart(server) })
	k.waitForPhase(migration.PhaseFollowing)
	k.requireReadOnlyDatabases()
	require.Equal(t, "0", queryValue(t, k.source, "SELECT COUNT(*) FROM performance_schema.persisted_variables"))
	k.requireOnlySourceWritable()
	k.requireCaughtUp()
}

func TestSourceThatWasReadOnlyStaysSoAfterRollback(t *testing.T) {
	k, _ := newRestartableTakeover(t, 1, mysqltest.NoDefaults)
	k.execute("SET GLOBAL super_read_only = ON")
	k.follow()
	k.RunCLI("migrate", "cutover")
	k.requireReadOnlyDatabases(database)
	k.RunCLI("migrate", "rollback")
	k.requireReadOnlyDatabases()
	require.EqualValues(t, errorReadOnly, tryWrite(t, k.source))
}

// The record then has no schema fence, like that of a cutover by an earlier release.
func TestSourceThatLosesItsOptionFileGetsTheSchemaFence(t *testing.T) {
	k, server := newRestartableTakeover(t, 1)
	k.follow()
	k.RunCLI("migrate", "cutover")
	server.AddOptions(mysqltest.NoDefaults)
	require.NoError(t, server.Restart(t.Context()))
	k.source = server.Connect(t, database)
	k.waitForSourceFence()
	k.requireNoWriteDuringRestart(server)
	k.RunCLI("migrate", "rollback")
	k.requireOnlySourceWritable()
}

func TestSupplementaryFenceSparesReadersAndIsLiftedByRollback(t *testing.T) {
	k, _ := newRestartableTakeover(t, 1)
	k.execute("CREATE DATABASE archive", "ALTER SCHEMA archive READ ONLY = 1", "CREATE DATABASE other", "CREATE DATABASE unselected")
	k.follow("--databases", database+",archive,other")
	reader := k.openSession(k.source)
	clustertest.Execute(t, reader, "BEGIN", "SELECT * FROM totals")
	k.RunCLI("migrate", "cutover")
	k.requireReadOnlyDatabases("archive", "other")
	clustertest.Execute(t, reader, "SELECT * FROM totals", "COMMIT")
	k.waitForCondition(k.source, "COUNT(*) FROM information_schema.SCHEMATA_EXTENSIONS WHERE OPTIONS <> '' AND SCHEMA_NAME = '"+database+"'")
	require.EqualValues(t, errorReadOnly, tryWrite(t, k.source))
	clustertest.Execute(t, reader, "BEGIN", "SELECT * FROM totals")
	k.RunCLI("migrate", "rollback")
	k.requireReadOnlyDatabases("archive")
	k.requireOnlySourceWritable()
}

func TestSchemaFenceNamesMissingPrivileges(t *testing.T) {
	k, _ := newRestartableTakeover(t, 1, mysqltest.NoDefaults)
	k.execute("CREATE USER mover IDENTIFIED BY 'mover-password'", "GRANT SELECT, SHOW VIEW, TRIGGER, EVENT, RELOAD, PROCESS, REPLICATION SLAVE, "+
		"REPLICATION CLIENT, SYSTEM_VARIABLES_ADMIN, REPLICATION_SLAVE_ADMIN ON *.* TO mover")
	k.sourceEndpoint.User, k.sourceEndpoint.Password = "mover", "mover-password"
	const hint = "GRANT CONNECTION_ADMIN ON *.* and GRANT ALTER ON `shop`.*"
	require.Contains(t, k.RunCLI("migrate", "check", "--source", k.sourceEndpoint.FormatURL()), hint)
	k.follow()
	k.requireRejection(hint, "migrate", "cutover")
	k.requireOnlySourceWritable()
	k.execute("GRANT CONNECTION_ADMIN ON *.* TO mover", "GRANT ALTER ON shop.* TO mover")
	k.RunCLI("migrate", "cutover")
	k.requireReadOnlyDatabases(database)
	k.RunCLI("migrate", "rollback")
	k.requireOnlySourceWritable()
}
