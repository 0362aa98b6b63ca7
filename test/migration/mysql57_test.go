//go:build mysql

package migration_test

import (
	"flag"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/testenv/clustertest"
	"github.com/transload/transload/internal/testenv/mysqltest"
)

var mysql57SeedCount = flag.Uint64("differential.mysql57-seed-count", 1, "number of seeds of TestMySQL57DifferentialMigration")

func TestMySQL57DifferentialMigration(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*mysql57SeedCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runDifferentialMigration(t, seed, []string{mysqltest.MySQL57}, []string{"--exclude", "defect:lost-cascades"})
		})
	}
}

// createMySQL57Table creates a table whose definition and values MySQL 8 would interpret or print differently.
func (k *takeover) createMySQL57Table(name string) {
	k.execute("CREATE TABLE "+name+" (id INT(5) PRIMARY KEY, code VARCHAR(9), amount INT CHECK (amount < 0), ratio FLOAT DEFAULT 1.2345678, price FLOAT(7,2), "+
		"i JSON, changed_at TIMESTAMP, entry_id BIGINT, label VARCHAR(20) AS (CONCAT(code, 'é')), legacy CHAR(2) CHARSET utf8, location POINT, "+
		"symbol CHAR(4) NOT NULL DEFAULT '😀''?', bytes VARBINARY(4) DEFAULT x'ff00275c', "+
		"UNIQUE KEY (code DESC), FOREIGN KEY (entry_id) REFERENCES entries (id) ON DELETE RESTRICT ON UPDATE NO ACTION) CHARSET utf8mb4",
		"INSERT INTO "+name+" (id, code, amount, price, location, i) VALUES (1, 'ß', 1, 0.1, POINT(1, 2), "+
			"JSON_ARRAY(1e0, 1, 1.50, CAST(1 AS UNSIGNED), DATE '2020-01-02', x'00', CAST('-0.0' AS JSON), 1e14, 1.5e-7, JSON_OBJECT('a', 2e0))), "+
			"(2, 'ss', 2, NULL, NULL, CONCAT('[', REPEAT('1, ', 600), '1.0]')), (3, 'c', 3, NULL, NULL, '1.0'), (4, 'd', 4, NULL, NULL, NULL)",
		"CREATE TRIGGER "+name+"_insert BEFORE INSERT ON "+name+" FOR EACH ROW SET NEW.amount = NEW.amount + 1",
		"CREATE VIEW "+name+"_view AS SELECT id, code FROM "+name+" WHERE code <> 'c'",
		"CREATE FUNCTION "+name+"_find(searched VARCHAR(9) CHARSET utf8mb4) RETURNS INT READS SQL DATA RETURN (SELECT id FROM "+name+" WHERE code = searched)")
}

func TestMySQL57CutoverAndRollback(t *testing.T) {
	t.Parallel()
	server := mysqltest.Start(t, mysqltest.MySQL57, "--character-set-server=latin1", "--expire-logs-days=3")
	k := newTakeover(t, server.Endpoint, 1)
	// The source must record these without executing them.
	clustertest.Execute(t, clustertest.Connect(t, k.Leader().Endpoint, ""), "CREATE DATABASE shop", "DROP DATABASE shop")
	k.createLedger()
	k.createMySQL57Table("loaded")
	k.execute("GRANT SELECT ON shop.* TO loaded IDENTIFIED BY 'account-password'")
	require.Contains(t, k.RunCLI("migrate", "check", "--source", k.sourceEndpoint.FormatURL()), "MySQL 5.7: GROUP BY")
	k.follow()
	k.createMySQL57Table("streamed")
	k.execute("GRANT SELECT ON shop.* TO streamed IDENTIFIED BY 'account-password'", "CREATE TEMPORARY TABLE loaded (id INT)", "DROP TABLE loaded")
	k.execute("CREATE TABLE times (at DATETIME)", "INSERT INTO times VALUES (NOW())", "SET time_zone = SYSTEM", "ALTER TABLE times MODIFY at TIMESTAMP NULL")
	k.waitUntilApplied()
	k.RunCLI("migrate", "verify")
	require.Zero(t, k.Status().Migration.RecopyCount)

	k.requireRejection("MySQL 5.7", "migrate", "proxy", "--enable")
	k.requireRejection("--source-restarts-read-only", "migrate", "cutover")
	k.execute("CHANGE REPLICATION FILTER REPLICATE_IGNORE_TABLE = (shop.entries), REPLICATE_REWRITE_DB = ((shop, other))")
	k.requireRejection("REPLICATE_IGNORE_TABLE=shop.entries, REPLICATE_REWRITE_DB=(shop,other)", "migrate", "cutover", "--source-restarts-read-only")
	k.execute("CHANGE REPLICATION FILTER REPLICATE_IGNORE_TABLE = (), REPLICATE_REWRITE_DB = ()")
	k.requireOnlySourceWritable()
	server.AddOptions("--super-read-only=ON")
	k.RunCLI("migrate", "cutover", "--source-restarts-read-only")
	k.requireOnlyClusterWritable()

	cluster := k.connect(k.Leader())
	for _, name := range []string{"loaded", "streamed"} {
		for _, query := range []string{
			"SELECT id FROM %s WHERE code = 's '", "SELECT %s_find('s ')", "SELECT COUNT(*) FROM %s_view",
			"SELECT GROUP_CONCAT(CONCAT_WS(' ', JSON_TYPE(i), JSON_TYPE(i->'$[2]'), JSON_TYPE(i->'$[3]'), JSON_TYPE(i->'$[4]'), " +
				"JSON_TYPE(i->'$[9].a'), JSON_TYPE(i->'$[599]'), JSON_TYPE(i->'$[600]')) ORDER BY id) FROM %s",
			"SELECT CONCAT(@@explicit_defaults_for_timestamp, @@collation_server, @@max_allowed_packet) FROM %s LIMIT 1",
		} {
			query = fmt.Sprintf(query, name)
			require.Equal(t, queryValue(t, k.source, query), queryValue(t, cluster, query), query)
		}
		account := sqlclient.Endpoint{Address: k.Leader().Address, User: name, Password: "account-password"}
		require.Equal(t, "4", queryValue(t, clustertest.Connect(t, account, database), "SELECT COUNT(*) FROM "+name))
		clustertest.Execute(t, cluster, "UPDATE "+name+" SET amount = 7", "INSERT INTO "+name+" (id, code, amount, i) VALUES (5, '😀', 1, '[2.0]')",
			"DELETE FROM "+name+" WHERE id = 2")
	}
	clustertest.Execute(t, cluster, "CREATE INDEX by_note ON entries (note(5), id)", "CREATE TABLE `cöpy` LIKE entries", "INSERT INTO `cöpy` SELECT * FROM entries",
		"RENAME TABLE `cöpy` TO archive", "DROP INDEX by_note ON archive", "CREATE TABLE dropped LIKE loaded", "TRUNCATE dropped", "DROP TABLE dropped")
	for _, statement := range []string{"CREATE TABLE refused (id INT)", "CREATE INDEX refused ON entries (note DESC)", "CREATE USER refused"} {
		_, err := cluster.ExecContext(t.Context(), statement)
		require.EqualValues(t, sqlerror.NotSupportedYet, sqlclient.GetErrorNumber(err), statement)
	}
	// This waits until the source has executed the DDL, which is not crash-safe in MySQL 5.7.
	k.RunCLI("migrate", "verify")
	require.NoError(t, server.Restart(t.Context()))
	k.source = server.Connect(t, database)
	k.requireOnlyClusterWritable()
	k.RunCLI("migrate", "verify")
	k.RunCLI("migrate", "rollback")
	k.requireOnlySourceWritable()
	k.RunCLI("migrate", "verify")
	require.Equal(t, "7,7,7,2", queryValue(t, k.source, "SELECT GROUP_CONCAT(amount ORDER BY id) FROM loaded"))

	// MySQL 5.7 prints this INTEGER as it printed the DOUBLE.
	k.execute("SET sql_log_bin = 0", "UPDATE loaded SET i = '1', changed_at = changed_at WHERE id = 3")
	k.requireRejection("row (id=3) differs in i", "migrate", "verify")
}

// MySQL 5.7.20 loses the foreign key of a table that one ALTER TABLE both copies and renames.
func TestMySQL57RenameWithCopyCausesNoExtraCascade(t *testing.T) {
	k := newMySQLTakeover(t, 1, mysqltest.MySQL57)
	k.execute("CREATE TABLE parent (id INT PRIMARY KEY)", "INSERT INTO parent VALUES (1)",
		"CREATE TABLE child (id INT PRIMARY KEY, amount INT, FOREIGN KEY (id) REFERENCES parent (id) ON DELETE CASCADE)", "INSERT INTO child VALUES (1, 1)")
	k.follow("--exclude", "defect:lost-cascades")
	k.execute("ALTER TABLE child MODIFY amount BIGINT, RENAME TO renamed", "DELETE FROM parent")
	k.requireRecopied()
	k.RunCLI("migrate", "verify")
}

func TestMySQL57RefusesUnsupportedSources(t *testing.T) {
	k := newMySQLTakeover(t, 1, mysqltest.MySQL57, "--master-info-repository=FILE", "--sync-binlog=0")
	k.requireRejection("SET GLOBAL sync_binlog = 1", "migrate", "start", "--source", k.sourceEndpoint.FormatURL())
	k.execute("SET GLOBAL sync_binlog = 1")
	k.createLedger()
	k.follow()
	k.execute("CREATE TABLE notes (entry_id BIGINT PRIMARY KEY, FOREIGN KEY (entry_id) REFERENCES entries (id) ON DELETE CASCADE)")
	k.requireCaughtUp()
	k.requireRejection("--exclude defect:lost-cascades", "migrate", "cutover", "--source-restarts-read-only")
	k.execute("DROP TABLE notes")
	k.requireCaughtUp()
	k.requireRejection("master_info_repository=TABLE", "migrate", "cutover", "--source-restarts-read-only")

	open := k.openSession(k.source)
	clustertest.Execute(t, open, "BEGIN", "INSERT INTO entries (note) VALUES ('open')")
	k.RunCLI("migrate", "cutover", "--source-restarts-read-only", "--no-reverse-stream")
	_, err := open.ExecContext(t.Context(), "COMMIT")
	require.Error(t, err)
	require.Equal(t, "0", queryValue(t, k.source, "SELECT COUNT(*) FROM entries WHERE note = 'open'"))
	k.requireSameData()
	k.requireOnlyClusterWritable()
}

// A restart of the fenced source starts its scheduler too.
func TestMySQL57EventStartedUnderTheFenceIsNotRepeated(t *testing.T) {
	t.Parallel()
	for delaySeconds := 15; !checkEventStartedUnderTheFence(t, delaySeconds); delaySeconds *= 2 {
		require.Less(t, delaySeconds, 120, "the event was due before the rollback had frozen the cluster")
	}
}

// checkEventStartedUnderTheFence returns false, and checks nothing, if the rollback has not frozen the cluster within delaySeconds.
func checkEventStartedUnderTheFence(t *testing.T, delaySeconds int) bool {
	k := newTakeover(t, mysqltest.Start(t, mysqltest.MySQL57, "--event-scheduler=ON").Endpoint, 1)
	k.execute("CREATE TABLE runs (id INT AUTO_INCREMENT PRIMARY KEY)")
	k.follow()
	k.execute(fmt.Sprintf("CREATE EVENT hourly ON SCHEDULE EVERY 1 HOUR STARTS NOW() + INTERVAL %d SECOND DO "+
		"BEGIN WHILE @@global.read_only DO DO SLEEP(0.05); END WHILE; INSERT INTO runs VALUES (); END", delaySeconds))
	k.RunCLI("migrate", "cutover", "--source-restarts-read-only")
	k.armFailpoint("rollback-after-drain", failpoint.StopAction)
	waitForRollback := k.startCLI("migrate", "rollback", "--timeout", "2m")
	k.waitForFailpoint("rollback-after-drain")
	if queryValue(t, k.source, "SELECT STARTS > NOW() + INTERVAL 1 SECOND FROM information_schema.EVENTS") != "1" {
		clustertest.Restart(t, k.Nodes[0]) // This lets the rollback end.
		return false
	}
	k.executeUnlogged("ALTER EVENT hourly ENABLE") // As after a cutover by an earlier release.
	k.execute("SET GLOBAL event_scheduler = ON")
	clustertest.WaitUntil(t, func() error {
		return k.source.QueryRow("SELECT ID FROM information_schema.PROCESSLIST WHERE STATE = 'User sleep'").Scan(new(int))
	})
	clustertest.Restart(t, k.Nodes[0])
	output, err := waitForRollback()
	require.NoError(t, err, output)
	k.RunCLI("migrate", "cutover", "--source-restarts-read-only")
	cluster := k.connect(k.Leader())
	clustertest.Execute(t, cluster, "DO SLEEP(2)")
	require.Equal(t, "1", queryValue(t, cluster, "SELECT COUNT(*) FROM runs"))
	return true
}

func TestMySQL57StatementsThatFailPartly(t *testing.T) {
	k := newMySQLTakeover(t, 1, mysqltest.MySQL57)
	k.execute("CREATE TABLE dropped (id INT)", "CREATE TABLE parent (id INT PRIMARY KEY)", "INSERT INTO parent VALUES (1)",
		"CREATE TABLE child (id INT, FOREIGN KEY (id) REFERENCES parent (id))", "CREATE USER dropped")
	k.follow()
	for _, statement := range []string{"DROP USER dropped, absent", "DROP TABLE dropped, parent, absent"} {
		_, err := k.source.ExecContext(t.Context(), statement)
		require.Error(t, err)
	}
	k.requireRecopied()
	k.RunCLI("migrate", "verify")
}

func TestMySQL57IDSwapKeepsCounter(t *testing.T) {
	k := newMySQLTakeover(t, 1, mysqltest.MySQL57)
	k.createLedger()
	k.writeEntries(k.source, 2)
	k.follow()
	k.execute("BEGIN", "UPDATE entries SET id = 1000 WHERE id = 1", "UPDATE entries SET id = 1 WHERE id = 2", "UPDATE entries SET id = 2 WHERE id = 1000", "COMMIT")
	k.RunCLI("migrate", "cutover", "--source-restarts-read-only")
	cluster := k.connect(k.Leader())
	k.writeEntries(cluster, 1)
	require.Equal(t, "3", queryValue(t, cluster, "SELECT MAX(id) FROM entries"))
}
