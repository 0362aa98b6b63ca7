//go:build mysql

package migration_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/clustertest"
	"github.com/transload/transload/internal/testenv/mysqltest"
)

func TestOldSourceComputesEqualValuesOrClusterRefuses(t *testing.T) {
	t.Parallel()
	server := mysqltest.Start(t)
	server.LoadTimeZone(t, "Europe/Berlin")
	k := newTakeover(t, server.Endpoint, 1)
	k.execute("CREATE TABLE converted (id INT PRIMARY KEY, zone VARCHAR(30), local_time DATETIME AS (CONVERT_TZ('2020-01-01 00:00:00', '+00:00', zone)) STORED)",
		"CREATE TABLE cities (name VARCHAR(30) PRIMARY KEY)", "INSERT INTO cities VALUES ('Tokyo')",
		"CREATE TABLE periods (n INT, first TIMESTAMP, last TIMESTAMP, hours INT AS (TIMESTAMPDIFF(HOUR, first, last)) STORED)", "SET time_zone = 'Europe/Berlin'",
		"INSERT INTO periods (n, first, last) VALUES (1, '2020-01-01', '2020-07-01'), (2, '2020-01-01', '2020-07-01')")
	k.follow()
	k.execute("CREATE TABLE archived (n INT) ENGINE = ARCHIVE", "INSERT INTO archived VALUES (1)")
	k.RunCLI("migrate", "cutover")
	session := k.openSession(k.connect(k.Nodes[0]))
	clustertest.Execute(t, session, "DELETE FROM periods WHERE n = 1", "UPDATE periods SET n = 3", "INSERT INTO archived VALUES (2)",
		"INSERT INTO converted (id, zone) VALUES (1, 'Europe/Berlin'), (2, '+09:00'), (3, 'No/Zone')",
		"SET GLOBAL block_encryption_mode = 'aes-256-ecb', SESSION block_encryption_mode = 'aes-256-ecb'")
	for statement, expectedNumber := range map[string]int{
		"INSERT INTO converted (id, zone) VALUES (4, 'Asia/Tokyo')":                                                                 1235,
		"UPDATE IGNORE converted SET zone = 'Asia/Tokyo'":                                                                           1235,
		"ALTER TABLE cities ADD local_time DATETIME AS (CONVERT_TZ('2020-01-01 00:00:00', '+00:00', CONCAT('Asia/', name))) STORED": 1235,
		"ALTER TABLE cities ADD encrypted VARBINARY(64) DEFAULT (AES_ENCRYPT(name, 'key'))":                                         1235,
		"DELETE FROM archived": 1031,
	} {
		_, err := session.ExecContext(t.Context(), statement)
		require.EqualValues(t, expectedNumber, sqlclient.GetErrorNumber(err), "%s: %v", statement, err)
	}
	k.RunCLI("migrate", "rollback")
	k.requireSameData()
}

func TestOldSourceAppliesRowsWithZeroAndInvalidDates(t *testing.T) {
	t.Parallel()
	k := newTakeover(t, mysqltest.Start(t).Endpoint, 1)
	k.execute("SET GLOBAL sql_mode = ''",
		"CREATE TABLE rounded (n INT, moment DATETIME(3), due DATETIME, rounded DATETIME AS (moment), due_day DATE AS (due), KEY (rounded, due_day))",
		"CREATE TABLE copied (id INT PRIMARY KEY, day DATE, copy DATE AS (day) STORED)",
		"CREATE TABLE parsed (input VARCHAR(10), day DATE AS (STR_TO_DATE(input, '%Y-%m-%d')) STORED)")
	k.follow()
	k.RunCLI("migrate", "cutover")
	session := k.openSession(k.connect(k.Nodes[0]))
	clustertest.Execute(t, session, "SET sql_mode = 'NO_ZERO_DATE'", "INSERT INTO parsed (input) VALUES ('2020-01-01')",
		"SET sql_mode = 'ALLOW_INVALID_DATES'", "INSERT INTO parsed (input) VALUES (''), ('2020-00-01'), ('never')",
		"INSERT INTO rounded (n, moment, due) VALUES (1, '2020-02-31 23:59:59.7', NULL), (2, '2020-02-31', '2020-00-01')",
		"INSERT INTO copied (id, day) VALUES (1, '2020-00-01'), (2, '0000-00-00')",
		"SET sql_mode = 'NO_ZERO_DATE,NO_ZERO_IN_DATE'", "DELETE FROM rounded", "UPDATE copied SET id = 3 WHERE id = 2")
	for _, statement := range []string{"UPDATE copied SET id = 4 WHERE id = 1", "INSERT INTO parsed (input) VALUES ('0000-00-00')"} {
		_, err := session.ExecContext(t.Context(), statement)
		require.EqualValues(t, 1235, sqlclient.GetErrorNumber(err), "%s: %v", statement, err)
	}
	k.RunCLI("migrate", "rollback")
	k.requireSameData()
}

func TestLoadLeavesNoInvalidDateModeInTheSourcesTableCache(t *testing.T) {
	t.Parallel()
	k := newTakeover(t, mysqltest.Start(t).Endpoint, 1)
	k.execute("SET GLOBAL sql_mode = '', SESSION sql_mode = ''",
		"CREATE TABLE parsed (input VARCHAR(10) PRIMARY KEY, day DATE AS (STR_TO_DATE(input, '%Y-%m-%d')), KEY (day))",
		"ALTER TABLE parsed ADD converted DATE AS (CAST(input AS DATE)), ADD created_at DATETIME, ADD KEY (converted), ADD KEY (created_at)",
		"INSERT INTO parsed (input) VALUES ('2020-02-30')")
	k.follow()
	var dateCount int
	require.NoError(t, k.openSession(k.connect(k.Nodes[0])).QueryRowContext(t.Context(), "SELECT COUNT(day) + COUNT(converted) FROM parsed").Scan(&dateCount))
	require.Zero(t, dateCount)
}

func TestLoadKeepsVirtualDateOfAStoredInvalidDate(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.execute("SET sql_mode = ALLOW_INVALID_DATES", "CREATE TABLE t (id INT PRIMARY KEY, input DATETIME, day DATE AS (DATE(input)), next_id INT AS (id + 1), KEY (day, next_id))",
		"INSERT INTO t (id, input) VALUES (1, '2020-02-30')")
	k.follow()
	k.execute("SET sql_mode = ALLOW_INVALID_DATES", "INSERT INTO t (id, input) VALUES (2, '2020-02-31')")
	k.RunCLI("migrate", "verify")
	require.Equal(t, "2020-02-30,2020-02-31", queryValue(t, k.connect(k.Leader()), "SELECT GROUP_CONCAT(day ORDER BY id) FROM t"))
}

func TestMigrationLeavesTheGlobalModeInTheSourcesTableCache(t *testing.T) {
	k := newMySQLTakeover(t, 1, "--sql-mode=NO_UNSIGNED_SUBTRACTION,NO_ZERO_DATE,NO_ZERO_IN_DATE", "--table-open-cache-instances=1")
	k.execute("CREATE TABLE parsed (input CHAR(10) PRIMARY KEY, day DATE AS (STR_TO_DATE(input, '%Y-%m-%d')) STORED)",
		"CREATE TABLE stock (amount INT UNSIGNED PRIMARY KEY, surplus INT AS (amount - 5) STORED)", "FLUSH TABLES")
	k.follow()
	k.RunCLI("migrate", "verify")
	k.execute("SET sql_mode = DEFAULT", "INSERT INTO parsed (input) VALUES ('0000-00-00')", "INSERT INTO stock (amount) VALUES (1)")
	require.Equal(t, "-4", queryValue(t, k.source, "SELECT surplus FROM stock, parsed WHERE COALESCE(day, 'none') = 'none'"))
}

func TestLoadKeepsInvalidDatesThatTheGlobalModeAllows(t *testing.T) {
	k := newMySQLTakeover(t, 1, "--sql-mode=ALLOW_INVALID_DATES")
	k.execute("CREATE TABLE parsed (input VARCHAR(10) PRIMARY KEY, day DATE AS (CAST(input AS DATE)), KEY (day))", "INSERT INTO parsed (input) VALUES ('2020-02-30')", "FLUSH TABLES")
	k.follow()
	require.Equal(t, "2020-02-30", queryValue(t, k.connect(k.Leader()), "SELECT day FROM parsed"))
}
