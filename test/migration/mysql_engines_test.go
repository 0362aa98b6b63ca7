//go:build mysql

package migration_test

import (
	"database/sql"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/clustertest"
	"github.com/transload/transload/internal/testenv/mysqltest"
)

func TestSmallTablesOutsideInnoDBAreCopiedUnderWrites(t *testing.T) {
	runOnBothMySQLVersions(t, func(t *testing.T, k *takeover) {
		k.execute("CREATE TABLE pages (id INT AUTO_INCREMENT PRIMARY KEY, hit_count INT, doubled INT AS (hit_count * 2), day DATE) ENGINE = MyISAM",
			"CREATE TABLE visits (page_id INT) ENGINE = MyISAM", "CREATE TABLE sessions (id INT PRIMARY KEY, hit_count INT) ENGINE = MEMORY",
			"SET sql_mode = 'NO_AUTO_VALUE_ON_ZERO,ALLOW_INVALID_DATES'", "INSERT INTO pages (id, hit_count, day) VALUES (0, 0, '2020-02-31'), (1, 0, NULL)",
			"INSERT INTO sessions VALUES (2, 0), (1, 0)",
			"CREATE TABLE shipments (id INT, shipped_at TIMESTAMP NULL, shipped_on DATE AS (DATE(shipped_at)) STORED NOT NULL, next_day DATE AS (shipped_on + INTERVAL 1 DAY), "+
				"label VARCHAR(30) CHARSET latin1 AS (CONCAT(_latin1 X'E9', shipped_at)) STORED, PRIMARY KEY (id, shipped_on), CHECK (id > 0), CHECK (HOUR(shipped_at) = 20)) ENGINE = MyISAM",
			"CREATE TABLE depots (x INT, location POINT AS (POINT(x, x)) STORED NOT NULL /*!80003 SRID 0 */, SPATIAL KEY (location)) ENGINE = MyISAM", "INSERT INTO depots (x) VALUES (1)",
			"CREATE TABLE tokens (token CHAR(255)) ENGINE = MEMORY", "INSERT INTO tokens VALUES ('')"+strings.Repeat(", ('')", 100), "SET GLOBAL max_heap_table_size = 16384",
			"SET time_zone = '-08:00'", "INSERT INTO shipments (id, shipped_at) VALUES (1, '2026-12-31 20:00:00')",
			"CREATE TABLE large (body LONGBLOB) ENGINE = MyISAM", "INSERT INTO large VALUES ('')"+strings.Repeat(", (REPEAT('x', 1 << 20))", 5))
		k.requireRejection("`large` ENGINE=InnoDB", "migrate", "start", "--source", k.sourceEndpoint.FormatURL())
		k.execute("DROP TABLE large")

		var isStopped atomic.Bool
		var writer errgroup.Group
		writer.Go(func() (err error) {
			for err == nil && !isStopped.Load() {
				err = sqlclient.Execute(t.Context(), k.source, "UPDATE pages SET hit_count = hit_count + 1", "INSERT INTO visits VALUES (1)",
					"UPDATE sessions SET hit_count = hit_count + 1")
			}
			return err
		})
		k.armFailpoint("load-after-chunk", "")
		k.startMigration()
		k.waitForFailpoint("load-after-chunk")
		clustertest.Restart(t, k.Nodes[0])
		k.RunCLI("migrate", "wait")
		k.RunCLI("migrate", "verify")
		isStopped.Store(true)
		require.NoError(t, writer.Wait())
		k.requireCaughtUp()
		require.Zero(t, k.Status().Migration.RecopyCount)

		k.execute("SET GLOBAL max_heap_table_size = DEFAULT", "SET sql_log_bin = 0", "INSERT INTO sessions VALUES (3, 0)")
		k.requireRejection("`sessions`", "migrate", "cutover", "--source-restarts-read-only")
		k.RunCLI("migrate", "recopy", "--tables", "shop.sessions")
		k.RunCLI("migrate", "cutover", "--source-restarts-read-only")
		// After the recopy the cutover logs a gap marker, which reaches the source through the reverse stream.
		expected := readExecutedSet(t, k.connect(k.Leader())).String()
		k.waitForCondition(k.source, "GTID_SUBSET('"+expected+"', @@global.gtid_executed)")
		k.RunCLI("migrate", "verify")
		k.requireSameData()
		require.Equal(t, expected, readExecutedSet(t, k.source).String())
	})
}

func TestRollbackRefillsMemoryTablesAfterARestart(t *testing.T) {
	for name, options := range map[string][]string{"8": nil, "5.7": {mysqltest.MySQL57}} {
		t.Run(name, func(t *testing.T) {
			k, server := newRestartableTakeover(t, 1, options...)
			k.execute("CREATE TABLE sessions (id INT AUTO_INCREMENT PRIMARY KEY, hit_count INT, KEY (hit_count)) ENGINE = MEMORY", "CREATE TABLE unused (id INT) ENGINE = MEMORY",
				"CREATE TRIGGER audit AFTER INSERT ON sessions FOR EACH ROW SET @id = NEW.id", "INSERT INTO sessions VALUES (1, 0), (2, 0), (3, 0)",
				"CREATE TABLE visits (page VARCHAR(9)) ENGINE = MEMORY", "INSERT INTO visits VALUES ('a'), ('a'), ('b'), (NULL)",
				"CREATE TABLE days (id SERIAL, day DATE) ENGINE = MEMORY", "SET sql_mode = 'ALLOW_INVALID_DATES'", "INSERT INTO days VALUES (1, '2020-02-31')")
			k.follow()
			k.execute("SET default_storage_engine = MEMORY", "CREATE TABLE locks (id INT PRIMARY KEY)", "SET default_storage_engine = InnoDB", "INSERT INTO locks VALUES (1)")
			k.RunCLI("migrate", "cutover", "--source-restarts-read-only")
			cluster := k.connect(k.Leader())
			server.Kill()
			clustertest.Execute(t, cluster, "INSERT INTO sessions VALUES (4, 0)", "DELETE FROM sessions WHERE id > 2", "UPDATE sessions SET hit_count = 7",
				"DELETE FROM visits WHERE page = 'b'", "INSERT INTO entries (note) VALUES ('during the restart')")
			require.NoError(t, server.Restart(t.Context()))
			k.RunCLI("migrate", "rollback", "--timeout", "100s")
			require.Equal(t, "STRICT", queryValue(t, k.source, "SELECT @@slave_exec_mode"))
			k.requireCaughtUp()
			for _, pool := range []*sql.DB{k.source, cluster} {
				require.Equal(t, "14 3", queryValue(t, pool, "SELECT CONCAT(SUM(hit_count), ' ', (SELECT COUNT(*) FROM visits)) FROM sessions"))
			}
			k.RunCLI("migrate", "verify")
			k.execute("INSERT INTO sessions VALUES ()")
			require.Equal(t, "5", queryValue(t, k.source, "SELECT MAX(id) FROM sessions"))
		})
	}
}

func TestEachCutoverComparesTablesOutsideInnoDB(t *testing.T) {
	k, server := newRestartableTakeover(t, 1)
	k.execute("CREATE TABLE pages (id INT PRIMARY KEY) ENGINE = MyISAM", "INSERT INTO pages VALUES (1)")
	k.follow()
	k.execute("SET default_storage_engine = MEMORY", "CREATE TABLE locks (id INT PRIMARY KEY)", "SET default_storage_engine = InnoDB", "INSERT INTO locks VALUES (1)")
	k.RunCLI("migrate", "cutover")
	k.RunCLI("migrate", "rollback")
	k.executeUnlogged("DELETE FROM pages")
	k.executeUnlogged("DELETE FROM locks")
	require.Contains(t, k.requireRejection("`shop`.`pages`", "migrate", "cutover"), "`shop`.`locks`")
	k.executeUnlogged("INSERT INTO pages VALUES (1)")
	k.executeUnlogged("INSERT INTO locks VALUES (1)")
	k.RunCLI("migrate", "verify")

	server.Kill()
	require.NoError(t, server.Restart(t.Context()))
	k.RunCLI("migrate", "cutover")
	require.Equal(t, "0", queryValue(t, k.connect(k.Leader()), "SELECT COUNT(*) FROM locks"))
}

func TestTruncationOfAReplacedMemoryTableIsNotAppliedAfterARollback(t *testing.T) {
	k, server := newRestartableTakeover(t, 1)
	k.execute("CREATE TABLE carts (id INT PRIMARY KEY) ENGINE = MEMORY")
	k.follow()
	k.RunCLI("migrate", "cutover")
	cluster := k.connect(k.Leader())
	server.Kill()
	clustertest.Execute(t, cluster, "INSERT INTO carts VALUES (1)", "DROP TABLE carts", "CREATE TABLE carts (id INT PRIMARY KEY)", "INSERT INTO carts VALUES (2)")
	require.NoError(t, server.Restart(t.Context()))
	k.RunCLI("migrate", "rollback", "--timeout", "50s")
	k.requireCaughtUp()
	require.Equal(t, "2", queryValue(t, cluster, "SELECT id FROM carts"))
}

func TestRefillRaisesTheHeapLimitForALargeTable(t *testing.T) {
	k, server := newRestartableTakeover(t, 1)
	k.execute("CREATE TABLE sessions (id INT PRIMARY KEY) ENGINE = MEMORY", "INSERT INTO sessions VALUES (1)")
	k.follow()
	clustertest.Execute(t, k.openSession(k.source), "SET max_heap_table_size = 67108864, cte_max_recursion_depth = 10000",
		"CREATE TABLE cache (id INT PRIMARY KEY, content VARBINARY(4000)) ENGINE = MEMORY",
		"INSERT INTO cache WITH RECURSIVE n AS (SELECT 1 AS id UNION ALL SELECT id + 1 FROM n WHERE id < 8000) SELECT id, 'x' FROM n")
	k.RunCLI("migrate", "cutover")
	server.Kill()
	require.NoError(t, server.Restart(t.Context()))
	k.RunCLI("migrate", "rollback", "--timeout", "50s")
	require.Equal(t, "8000 16777216", queryValue(t, k.source, "SELECT CONCAT(COUNT(*), ' ', @@global.max_heap_table_size) FROM cache"))
}

func TestRollbackRefillsCrashedMyISAMTables(t *testing.T) {
	for name, options := range map[string][]string{"8": nil, "5.7": {mysqltest.MySQL57}} {
		t.Run(name, func(t *testing.T) {
			k, server := newRestartableTakeover(t, 1, options...)
			k.execute("CREATE TABLE pages (id INT PRIMARY KEY) ENGINE = MyISAM DELAY_KEY_WRITE = 1", "CREATE TABLE links LIKE pages")
			k.follow()
			k.RunCLI("migrate", "cutover", "--source-restarts-read-only")
			cluster := k.connect(k.Leader())
			clustertest.Execute(t, cluster, "INSERT INTO pages VALUES (1), (2)", "INSERT INTO links VALUES (1)")
			k.waitForCondition(k.source, "GTID_SUBSET('"+readExecutedSet(t, cluster).String()+"', @@global.gtid_executed)")
			server.Kill()
			clustertest.Execute(t, cluster, "UPDATE pages SET id = 3 WHERE id = 2", "INSERT INTO pages VALUES (4)")
			require.NoError(t, server.Restart(t.Context()))
			k.RunCLI("migrate", "rollback", "--timeout", "50s")
			k.requireCaughtUp()
			require.Equal(t, "8", queryValue(t, k.source, "SELECT SUM(id) FROM pages"))
		})
	}
}

func TestRollbackEnlargesAFullMyISAMTable(t *testing.T) {
	runOnBothMySQLVersions(t, func(t *testing.T, k *takeover) {
		k.execute("CREATE TABLE pages (id INT AUTO_INCREMENT PRIMARY KEY, body VARCHAR(2000)) ENGINE = MyISAM MAX_ROWS = 10 AVG_ROW_LENGTH = 10")
		k.follow()
		k.RunCLI("migrate", "cutover", "--source-restarts-read-only")
		clustertest.Execute(t, k.connect(k.Leader()), "INSERT INTO pages (body) VALUES ('')"+strings.Repeat(", (REPEAT('a', 1000))", 200), "DELETE FROM pages WHERE id = 150")
		k.RunCLI("migrate", "rollback", "--timeout", "50s")
		require.Equal(t, "200", queryValue(t, k.source, "SELECT COUNT(*) FROM pages"))
	})
}

// The leader starts the applier only after its first search for such truncations.
func TestLateTruncationOfAMemoryTableIsNoWriteOfTheSource(t *testing.T) {
	k, server := newRestartableTakeover(t, 1)
	k.execute("CREATE DATABASE other", "CREATE TABLE other.carts (id INT PRIMARY KEY) ENGINE = MEMORY")
	k.follow("--databases", database)
	k.RunCLI("migrate", "cutover")
	server.Kill()
	server.AddOptions("--skip-replica-start")
	clustertest.Execute(t, k.connect(k.Leader()), "INSERT INTO entries (note) VALUES ('during the restart')")
	require.NoError(t, server.Restart(t.Context()))
	k.waitForCondition(k.source, "COUNT(*) FROM entries")
	k.execute("SELECT * FROM other.carts")
	k.requireNoEarlierSourceWrite()
}

func TestTemporaryTableOfMySQL57IsNoWriteOfTheSource(t *testing.T) {
	k, _ := newRestartableTakeover(t, 1, mysqltest.MySQL57)
	k.follow()
	k.RunCLI("migrate", "cutover", "--source-restarts-read-only")
	session := k.openSession(k.source)
	clustertest.Execute(t, session, "CREATE TEMPORARY TABLE scratch (id INT)")
	final := readExecutedSet(t, k.source)
	discardSession(session)
	k.waitForCondition(k.source, "NOT GTID_SUBSET(@@global.gtid_executed, '"+final.String()+"')")
	k.requireNoEarlierSourceWrite()
}

// requireNoEarlierSourceWrite commits a transaction on the old source, and requires that the status lists only that one.
func (k *takeover) requireNoEarlierSourceWrite() {
	const writeGTID = "11111111-1111-1111-1111-111111111111:1"
	k.execute("SET GLOBAL super_read_only = OFF", "SET gtid_next = '"+writeGTID+"'", "BEGIN", "COMMIT")
	status := k.waitForStatus(func(status migration.Status) bool { return strings.Contains(status.SourceOnlyGTIDSet, writeGTID) })
	require.Equal(k.t, writeGTID, status.SourceOnlyGTIDSet)
}
