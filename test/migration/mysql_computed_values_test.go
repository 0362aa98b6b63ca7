//go:build mysql

package migration_test

import (
	"database/sql"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/testenv/clustertest"
)

// computedChange is an ALTER TABLE whose values each server computes separately.
type computedChange struct{ columns, rows, settings, clauses string }

func listComputedChanges() (changes []computedChange) {
	add := func(columns, rows, settings string, clauseLists ...string) {
		for _, clauses := range clauseLists {
			changes = append(changes, computedChange{columns, rows, settings, clauses})
		}
	}
	const addID, threeRows = "ADD id INT AUTO_INCREMENT UNIQUE", "(a) VALUES (3), (1), (2)"
	for _, series := range [][2]int{{2, 2}, {10, 7}, {1, 5}} {
		add("a INT PRIMARY KEY, n INT", threeRows, fmt.Sprintf("auto_increment_increment = %d, auto_increment_offset = %d", series[0], series[1]),
			addID, addID+", AUTO_INCREMENT = 1", addID+", AUTO_INCREMENT = 100", addID+", ALGORITHM = COPY", "MODIFY n INT AUTO_INCREMENT UNIQUE, AUTO_INCREMENT = 100")
	}
	add("a INT PRIMARY KEY", threeRows, "auto_increment_increment = 3, auto_increment_offset = 5", addID)
	// The first value shows whether MySQL has copied the table.
	for _, clause := range []string{
		"DROP PRIMARY KEY, ADD PRIMARY KEY (id)", "DROP PRIMARY KEY", "MODIFY n BIGINT", "MODIFY n INT NOT NULL", "MODIFY s VARCHAR(20)", "MODIFY s VARCHAR(99)",
		"MODIFY s VARCHAR(9) COLLATE utf8mb4_bin", "ADD CHECK (n > 0)", "ADD g INT AS (a + 1)", "ADD g INT AS (a + 1) STORED", "ADD e INT DEFAULT (a + 1)",
		"DROP v", "DROP n", "ADD KEY (v)", "ADD FULLTEXT (s)", "ENGINE = InnoDB", "ENGINE = MyISAM", "CONVERT TO CHARSET latin1", "ADD KEY ((n + 1))",
	} {
		add("a INT PRIMARY KEY, n INT DEFAULT 1, s VARCHAR(9), v INT AS (a * 2)", threeRows, "auto_increment_increment = 10", addID+", "+clause)
	}
	add("a INT PRIMARY KEY, s VARCHAR(9), KEY (s)", threeRows, "auto_increment_increment = 10", addID+", MODIFY s VARCHAR(9) COLLATE utf8mb4_bin")
	add("a INT PRIMARY KEY, s TEXT, FULLTEXT (s)", threeRows, "auto_increment_increment = 10", addID)
	add("a INT PRIMARY KEY, at TIMESTAMP NULL, other TIMESTAMP(3) NULL", "VALUES (1, '2024-11-03 06:10:00', '2024-11-03 06:20:00'), (2, '2024-07-01', NULL)",
		"time_zone = 'America/New_York'", "MODIFY at TIMESTAMP(3) NULL", "MODIFY at DATETIME", "MODIFY a BIGINT", "ADD CHECK (a > 0)", "FORCE", "FORCE, ALGORITHM = COPY",
		"MODIFY at TIMESTAMP NOT NULL", "ADD seconds INT AS (TIME_TO_SEC(at)) STORED", "ADD since TIMESTAMP DEFAULT '2024-07-01', MODIFY a BIGINT", "ADD KEY (at)")
	for _, mode := range []string{"DEFAULT", "''"} {
		add("a INT PRIMARY KEY, at TIMESTAMP NULL, day DATE", threeRows, "timestamp = 1700000000.987654, sql_mode = "+mode,
			"MODIFY at TIMESTAMP NOT NULL, ALGORITHM = COPY", "MODIFY day TIMESTAMP(3) NOT NULL")
	}
	add("a INT PRIMARY KEY, day DATE DEFAULT '2021-01-01'", threeRows, "sql_mode = DEFAULT", "ADD third VARCHAR(30) AS (a / 3) STORED, ADD week INT AS (WEEK(day)) STORED")
	return changes
}

func (k *takeover) executeComputedChanges(pool *sql.DB, tablePrefix string) {
	for index, change := range listComputedChanges() {
		session, table := k.openSession(pool), fmt.Sprint(tablePrefix, index)
		k.t.Logf("%s: %+v", table, change)
		clustertest.Execute(k.t, session, "SET time_zone = '+00:00'", "CREATE TABLE "+table+" ("+change.columns+")", "INSERT INTO "+table+" "+change.rows,
			"SET "+change.settings, "ALTER TABLE "+table+" "+change.clauses)
		discardSession(session)
	}
}

func TestBothServersComputeTheSameValuesInDDL(t *testing.T) {
	k := newMySQLTakeover(t, 1, "--div-precision-increment=6", "--default-week-format=3")
	k.execute("SET sql_log_bin = 0", "INSERT INTO mysql.time_zone VALUES (1, 'N')", "INSERT INTO mysql.time_zone_name VALUES ('America/New_York', 1)",
		"INSERT INTO mysql.time_zone_transition_type VALUES (1, 0, -18000, 0, 'EST'), (1, 1, -14400, 1, 'EDT')",
		"INSERT INTO mysql.time_zone_transition VALUES (1, 1710054000, 1), (1, 1730613600, 0)")
	k.follow()
	k.executeComputedChanges(k.source, "streamed")
	k.execute("CREATE TABLE narrowed (e ENUM('x', 'é'), s SET('ü', 'z'))", "INSERT INTO narrowed VALUES ('é', 'ü,z')", "ALTER TABLE narrowed CONVERT TO CHARSET latin1",
		"CREATE TABLE widened (e ENUM('x', 'aé'), s SET('ü', 'z')) CHARSET latin1", "INSERT INTO widened VALUES ('x', 'z')", "ALTER TABLE widened CONVERT TO CHARSET utf8mb4")
	k.execute("CREATE TABLE keyless (a INT)", "INSERT INTO keyless VALUES (3), (1), (2)", "ALTER TABLE keyless ADD id INT AUTO_INCREMENT PRIMARY KEY")
	k.requireRecopied()
	k.RunCLI("migrate", "cutover")

	cluster := k.connect(k.Leader())
	k.executeComputedChanges(cluster, "replayed")
	session := k.openSession(cluster)
	clustertest.Execute(t, session, "SET sql_mode = 'ALLOW_INVALID_DATES'", "CREATE TABLE lenient (day DATE DEFAULT '2024-02-31')", "CREATE TABLE lenient_copy LIKE lenient",
		"SET sql_mode = DEFAULT", "SET div_precision_increment = 0")
	_, err := session.ExecContext(t.Context(), "ALTER TABLE replayed0 ADD third VARCHAR(30) AS (a / 3) STORED")
	require.EqualValues(t, sqlerror.NotSupportedYet, sqlclient.GetErrorNumber(err))
	k.RunCLI("migrate", "rollback")
	k.requireSameData()
}

func TestVirtualColumnsAreEvaluatedOnlyByTheirReaders(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	createTables := func(prefix string) {
		for table, key := range map[string]string{prefix + "_keyed": "PRIMARY KEY", prefix + "_keyless": ""} {
			k.execute("SET time_zone = '+09:00'", "CREATE TABLE "+table+" (id INT "+key+", quantity INT, document TEXT, at TIMESTAMP NULL)",
				"INSERT INTO "+table+` VALUES (1, 0, '', '2024-01-09 08:00:00'), (2, 4, '{"n": 7}', '2024-01-02 12:00:00'), (3, 1, '{}', NULL)`,
				"ALTER TABLE "+table+" ADD price DECIMAL(8, 2) AS (10 / quantity) NOT NULL, ADD n INT AS (document->>'$.n'), ADD day DATE AS (DATE(at))",
				"CREATE INDEX by_day ON "+table+" (day)", "INSERT INTO "+table+" (id, quantity, at) VALUES (4, 1, '2024-01-02 01:00:00')")
		}
	}
	createTables("loaded")
	k.execute("CREATE TABLE constants (one INT AS (1))", "INSERT INTO constants VALUES (), ()")
	k.follow()
	createTables("streamed")
	k.RunCLI("migrate", "wait")
	k.RunCLI("migrate", "verify")
	k.RunCLI("migrate", "cutover")

	tables := strings.Fields("loaded_keyed loaded_keyless streamed_keyed streamed_keyless")
	session := k.openSession(k.connect(k.Leader()))
	clustertest.Execute(t, session, "SET time_zone = '+09:00'")
	for _, table := range tables {
		require.Equal(t, "2", queryValue(t, session, "SELECT COUNT(*) FROM "+table+" FORCE INDEX (by_day) WHERE day = '2024-01-02'"))
		require.Equal(t, "2024-01-02", queryValue(t, session, "SELECT MIN(day) FROM "+table))
		require.Equal(t, "2.50 7", queryValue(t, session, "SELECT CONCAT_WS(' ', price, n) FROM "+table+" WHERE id = 2"))
		clustertest.Execute(t, session, "UPDATE "+table+" SET quantity = n WHERE id = 2", "DELETE FROM "+table+" WHERE id = 3")
	}
	k.RunCLI("migrate", "rollback")
	for _, table := range tables {
		require.Equal(t, "0,7,1", queryValue(t, k.source, "SELECT GROUP_CONCAT(quantity ORDER BY id) FROM "+table))
	}
}
