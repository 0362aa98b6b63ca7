package clients

import (
	"database/sql"
	"database/sql/driver"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	protocol "github.com/go-mysql-org/go-mysql/client"
	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/clustertest"
)

type clientTest struct {
	name string
	run  func(*testing.T, sqlclient.Endpoint)
}

// protocolTests hold for MySQL too; TestExpectationsHoldOnMySQL checks that.
var protocolTests = []clientTest{
	{"values", testValues}, {"session_state", testSessionState}, {"transactions", testTransactions},
	{"multi_statements", testMultiStatements}, {"large_packets", testLargePackets}, {"load_data", testLoadData},
	{"named_locks", testNamedLocks}, {"reset", testResetConnection}, {"kill", testKill}, {"charsets", testCharacterSets},
	{"cached_plans", testCachedPlans}, {"privileges", testPrivileges}, {"passwords", testPasswords}, {"roles", testRoles},
	{"prepared_settings", testPreparedSettings}, {"function_transaction", testFunctionStartsTransaction},
	{"prepared_binding", testPreparedBinding}, {"definers", testDefiners}, {"write_privileges", testWritePrivileges},
	{"view_accounts", testViewAccounts}, {"temporary_load", testLoadIntoTemporaryTable}, {"definition_privileges", testDefinitionPrivileges},
	{"grant_option_alone", testGrantOptionAlone}, {"row_alias_privileges", testRowAliasPrivileges}, {"definer_execute", testDefinerNeedsExecute},
	{"hourly_update_kinds", testHourlyUpdateKinds}, {"view_write_without_select", testViewWriteWithoutSelect},
	{"default_role_change", testDefaultRoleChange}, {"patterns_under_role", testPatternsUnderRole},
	{"merged_table_privileges", testMergedTablePrivileges}, {"cursors", testCursors},
	{"shared_plan_privileges", testSharedPlanPrivileges},
	{"revoke_all", testRevokeAllLevels}, {"system_objects", testSystemUserObjects}, {"orphans", testOrphanedDefiners},
	{"trigger_definer", testTriggerDefinerPrivileges}, {"routine_grants", testRoutineGrants}, {"wider_accounts", testGrantsOfWiderAccounts},
	{"revoked_role", testRevokedRoleExposesNoWiderGrant},
	{"statement_privileges", testStatementPrivileges}, {"client_bytes", testClientBytesAreKept}, {"request_charset", testCharacterSetWithinRequest},
	{"session_tracking", testSessionTracking}, {"lock_tables_privileges", testLockTablesPrivileges}, {"read_only_mode", testReadOnlyMode},
}

func runOnLeaderAndFollower(t *testing.T, tests []clientTest) {
	cluster := clustertest.Start(t, 3)
	runTests(t, "leader", cluster.Leader().Endpoint, tests)
	runTests(t, "follower", cluster.Followers()[0].Endpoint, tests)
}

func runTests(t *testing.T, name string, endpoint sqlclient.Endpoint, tests []clientTest) {
	for _, test := range tests {
		t.Run(name+"/"+test.name, func(t *testing.T) { test.run(t, endpoint) })
	}
}

func TestProtocol(t *testing.T) {
	runOnLeaderAndFollower(t, append([]clientTest{{"hidden_view", testHiddenViewIsRefused}}, protocolTests...))
}

// testPreparedSettings checks that a prepared statement keeps its default database and the sql_mode of its syntax.
func testPreparedSettings(t *testing.T, endpoint sqlclient.Endpoint) {
	const definition = "CREATE TABLE t (v VARCHAR(20))"
	first := createDatabase(t, endpoint, definition)
	c, second := connect(t, endpoint, first), first+"_2"
	c.execute("CREATE DATABASE "+second, "CREATE TABLE "+second+".t LIKE t")
	c.execute("SET sql_mode = 'PIPES_AS_CONCAT'", `PREPARE textual FROM "INSERT INTO t VALUES ('text' || '1')"`)
	prepared, err := c.PrepareContext(t.Context(), "INSERT INTO t VALUES ('binary' || ?)")
	require.NoError(t, err)
	defer prepared.Close()
	c.execute("SET sql_mode = ''", "USE "+second, "EXECUTE textual")
	_, err = prepared.ExecContext(t.Context(), "2")
	require.NoError(t, err)
	c.execute("INSERT INTO t VALUES ('0' || '3')")
	c.requireRows("binary2;text1", "SELECT v FROM "+first+".t ORDER BY v")
	c.requireRows("1", "SELECT v FROM t")
}

// testPreparedBinding checks that a prepared write keeps its collation.
func testPreparedBinding(t *testing.T, endpoint sqlclient.Endpoint) {
	const text = "INSERT INTO t SELECT COLLATION('a') FROM v"
	c := connect(t, endpoint, createDatabase(t, endpoint, "CREATE TABLE t (name VARCHAR(30))"))
	c.execute("CREATE VIEW v AS SELECT 1 AS a", "SET NAMES utf8mb4 COLLATE utf8mb4_bin", `PREPARE textual FROM "`+text+`"`)
	prepared, err := c.PrepareContext(t.Context(), text)
	require.NoError(t, err)
	defer prepared.Close()
	c.execute("SET NAMES latin1", "EXECUTE textual")
	_, err = prepared.ExecContext(t.Context())
	require.NoError(t, err)
	c.requireRows("utf8mb4_bin;utf8mb4_bin", "SELECT name FROM t")
}

// testHiddenViewIsRefused checks that a prepared write never reads a temporary table that hides its view. MySQL reads the view.
func testHiddenViewIsRefused(t *testing.T, endpoint sqlclient.Endpoint) {
	const text = "INSERT INTO t SELECT a FROM v"
	c := connect(t, endpoint, createDatabase(t, endpoint, "CREATE TABLE t (a INT)"))
	c.execute("CREATE VIEW v AS SELECT 1 AS a", `PREPARE textual FROM "`+text+`"`)
	prepared, err := c.PrepareContext(t.Context(), text)
	require.NoError(t, err)
	defer prepared.Close()
	_, err = prepared.ExecContext(t.Context())
	require.NoError(t, err)
	c.execute("EXECUTE textual", "CREATE TEMPORARY TABLE v (a INT)")
	_, err = prepared.ExecContext(t.Context())
	require.ErrorContains(t, err, "prepare it again")
	require.ErrorContains(t, c.try("EXECUTE textual"), "prepare it again")
}

// testFunctionStartsTransaction checks that a transaction can write if its first statement only calls a stored function.
func testFunctionStartsTransaction(t *testing.T, endpoint sqlclient.Endpoint) {
	c := connect(t, endpoint, createDatabase(t, endpoint, "CREATE TABLE t (id INT)"))
	c.execute("CREATE FUNCTION count_rows() RETURNS INT READS SQL DATA RETURN (SELECT COUNT(*) FROM t)", "SET autocommit = 0")
	c.requireRows("0", "SELECT count_rows()")
	c.execute("INSERT INTO t VALUES (0)", "COMMIT", "SET @count = count_rows()", "INSERT INTO t VALUES (@count)", "COMMIT")
	c.requireRows("0;1", "SELECT id FROM t ORDER BY id")
}

func testValues(t *testing.T, endpoint sqlclient.Endpoint) {
	c := connect(t, endpoint, createDatabase(t, endpoint, `CREATE TABLE t (id INT PRIMARY KEY, a TINYINT, b BIGINT UNSIGNED, c DECIMAL(10,3),
		d DOUBLE, e DATE, f DATETIME(6), g TIME(3), h VARCHAR(10), i BLOB, j JSON, k ENUM('x','y'), l YEAR, m MEDIUMINT, n FLOAT)`))
	values := []any{-128, uint64(1<<64 - 1), "-1.500", 0.1, "2024-02-29", "2024-02-29 23:59:59.000001", "-838:59:58.500", "ü'€", []byte{0, 0xff}, `{"a": 1}`, "y", 2155, -8388608, 0.5}
	require.NoError(t, c.try("INSERT INTO t VALUES (1"+strings.Repeat(", ?", len(values))+")", values...))
	require.NoError(t, c.try("INSERT INTO t VALUES (2"+strings.Repeat(", ?", len(values))+")", make([]any, len(values))...))
	expected := "1,-128,18446744073709551615,-1.500,0.1,2024-02-29,2024-02-29 23:59:59.000001,-838:59:58.500,ü'€,\x00\xff,{\"a\": 1},y,2155,-8388608,0.5;2" + strings.Repeat(",NULL", len(values))
	for _, suffix := range []string{"", " FOR UPDATE"} {
		c.requireRows(expected, "SELECT * FROM t WHERE id > 0 ORDER BY id"+suffix)
		c.requireRows(expected, "SELECT * FROM t WHERE id > ? ORDER BY id"+suffix, 0)
	}
	c.execute("UPDATE t SET n = 1.2345678 WHERE id = 1")
	c.requireRows("1.23457", "SELECT n FROM t WHERE id = 1")
	c.requireRows("1.2345678", "SELECT n FROM t WHERE id = ?", 1)
	c.requireRows("1", "SELECT id FROM t ORDER BY id LIMIT ?", 1)
	c.requireError(1064, "SELECT ?")
	c.requireError(1146, "SELECT * FROM absent WHERE id = ?", 1)
	failure, _ := errors.AsType[*mysql.MySQLError](c.try("INSERT INTO t (id) VALUES (1)"))
	require.Equal(t, "1062 23000", fmt.Sprintf("%d %s", failure.Number, failure.SQLState))
}

func testSessionState(t *testing.T, endpoint sqlclient.Endpoint) {
	database := createDatabase(t, endpoint, "CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, v VARCHAR(3), at TIMESTAMP NULL)")
	c := connect(t, endpoint, "")
	c.execute("USE "+database, "SET @v = 'abcd', time_zone = '+02:00', sql_mode = ''")
	result, err := c.ExecContext(t.Context(), "INSERT INTO t (v, at) VALUES (@v, '2024-01-01 02:00:00'), ('b', NULL)")
	require.NoError(t, err)
	require.Contains(t, c.query("SHOW WARNINGS"), "Warning,1265")
	lastInsertID, _ := result.LastInsertId()
	affectedRows, _ := result.RowsAffected()
	require.Equal(t, []int64{1, 2}, []int64{lastInsertID, affectedRows})
	c.execute("UPDATE t SET v = 'c' WHERE id = 2")
	c.requireRows("1,1", "SELECT LAST_INSERT_ID(), ROW_COUNT()")
	c.execute("BEGIN", "SELECT v INTO @w FROM t WHERE id = 1", "SET time_zone = '+00:00'", "COMMIT")
	c.requireRows("abc,2024-01-01 00:00:00", "SELECT @w, at FROM t WHERE id = 1")
	c.requireRows(c.query("SELECT CONNECTION_ID(), CURRENT_USER()"), "SELECT CONNECTION_ID(), CURRENT_USER() FROM t WHERE id = 1 FOR UPDATE")
	c.execute("PREPARE s FROM 'UPDATE t SET v = ? WHERE id = 2'", "EXECUTE s USING @w")
	c.requireRows("abc", "SELECT v FROM t WHERE id = 2")

	found := connect(t, endpoint, database, func(config *mysql.Config) { config.ClientFoundRows = true })
	result, err = found.ExecContext(t.Context(), "UPDATE t SET v = v")
	require.NoError(t, err)
	affectedRows, _ = result.RowsAffected()
	require.EqualValues(t, 2, affectedRows)
	requireErrorNumber(t, 1049, openPool(t, endpoint, "absent").Ping(), "login with an unknown database")
}

func testTransactions(t *testing.T, endpoint sqlclient.Endpoint) {
	database := createDatabase(t, endpoint, "CREATE TABLE t (id INT PRIMARY KEY)")
	c, other := connect(t, endpoint, database), connect(t, endpoint, database)
	c.execute("BEGIN", "INSERT INTO t VALUES (1)", "SAVEPOINT s", "INSERT INTO t VALUES (2)", "ROLLBACK TO s")
	c.requireRows("1", "SELECT * FROM t")
	other.requireRows("", "SELECT * FROM t")
	c.execute("COMMIT", "SET autocommit = 0", "INSERT INTO t VALUES (3)", "ROLLBACK", "INSERT INTO t VALUES (4)", "SET autocommit = 1")
	other.requireRows("1;4", "SELECT * FROM t")
	c.execute("START TRANSACTION READ ONLY", "SELECT * FROM t")
	c.requireError(1792, "INSERT INTO t VALUES (5)")
	c.execute("START TRANSACTION READ WRITE", "INSERT INTO t VALUES (6)")

	// A disconnect rolls back, and releases the row lock.
	require.ErrorIs(t, c.Raw(func(any) error { return driver.ErrBadConn }), driver.ErrBadConn)
	other.execute("INSERT INTO t VALUES (6)")
}

func testMultiStatements(t *testing.T, endpoint sqlclient.Endpoint) {
	database := createDatabase(t, endpoint, "CREATE TABLE t (id INT PRIMARY KEY)")
	c := connect(t, endpoint, database, func(config *mysql.Config) { config.MultiStatements = true })
	rows, err := c.QueryContext(t.Context(), "SELECT ';'; INSERT INTO t VALUES (1); SELECT id + 1 FROM t; -- end")
	require.NoError(t, err)
	require.Equal(t, ";", formatRows(t, rows))
	require.True(t, rows.NextResultSet())
	require.Equal(t, "2", formatRows(t, rows))
	require.NoError(t, rows.Close())
	c.requireError(1062, "INSERT INTO t VALUES (2); INSERT INTO t VALUES (1); INSERT INTO t VALUES (3)")
	connect(t, endpoint, database).requireError(1064, "INSERT INTO t VALUES (4); INSERT INTO t VALUES (5)")
	c.requireRows("1;2", "SELECT * FROM t")
}

func testLargePackets(t *testing.T, endpoint sqlclient.Endpoint) {
	database := createDatabase(t, endpoint, "CREATE TABLE t (id INT PRIMARY KEY, v LONGBLOB)")
	value := strings.Repeat("0123456789abcdef", 17<<16)
	// Above a share of this limit, the driver sends a parameter with COM_STMT_SEND_LONG_DATA.
	c := connect(t, endpoint, database, func(config *mysql.Config) { config.MaxAllowedPacket = 20 << 20 })
	require.NoError(t, c.try("INSERT INTO t VALUES (?, ?)", 1, []byte(value)))
	require.NoError(t, c.try("INSERT INTO t VALUES (2, '"+value+"')"))
	require.True(t, c.query("SELECT v FROM t WHERE id = 1") == value, "text protocol")
	require.True(t, c.query("SELECT v FROM t WHERE id = ? FOR UPDATE", 2) == value, "binary protocol")

	unlimited := connect(t, endpoint, database, func(config *mysql.Config) { config.MaxAllowedPacket = 1 << 30 })
	require.Error(t, unlimited.try("INSERT INTO t VALUES (3, '"+strings.Repeat(value, 4)+"')"))
	c.requireRows("2", "SELECT COUNT(*) FROM t")
}

func testLoadData(t *testing.T, endpoint sqlclient.Endpoint) {
	c := connect(t, endpoint, createDatabase(t, endpoint, "CREATE TABLE t (id INT PRIMARY KEY, v VARCHAR(100))"))
	var content strings.Builder
	for id := range 5000 {
		fmt.Fprintf(&content, "%d\t%0100d\n", id, id)
	}
	mysql.RegisterReaderHandler(t.Name(), func() io.Reader { return iotest.HalfReader(strings.NewReader(content.String())) })
	c.requireError(1146, "LOAD DATA LOCAL INFILE 'Reader::"+t.Name()+"' INTO TABLE absent")
	c.execute("LOAD DATA LOCAL INFILE 'Reader::" + t.Name() + "' INTO TABLE t")
	c.requireRows("5000,4999,100", "SELECT COUNT(*), MAX(id), MIN(LENGTH(v)) FROM t")
}

func testNamedLocks(t *testing.T, endpoint sqlclient.Endpoint) {
	holder, other := connect(t, endpoint, ""), connect(t, endpoint, "")
	holder.requireRows("1", "SELECT GET_LOCK(?, 0)", t.Name())
	other.requireRows("0,"+holder.query("SELECT CONNECTION_ID()"), "SELECT GET_LOCK(?, 0), IS_USED_LOCK(?)", t.Name(), t.Name())
	other.execute("KILL " + holder.query("SELECT CONNECTION_ID()"))
	other.requireRows("1", "SELECT GET_LOCK(?, 60)", t.Name())
	other.requireRows("1", "SELECT RELEASE_LOCK(?)", t.Name())
}

func testResetConnection(t *testing.T, endpoint sqlclient.Endpoint) {
	database := createDatabase(t, endpoint, "CREATE TABLE t (id INT PRIMARY KEY)")
	connection, err := protocol.Connect(endpoint.Address, endpoint.User, endpoint.Password, database)
	require.NoError(t, err)
	defer connection.Close()
	for _, statement := range []string{"SET @v = 1", "BEGIN", "INSERT INTO t VALUES (1)"} {
		_, err = connection.Execute(statement)
		require.NoError(t, err)
	}
	require.True(t, connection.IsInTransaction())
	prepared, err := connection.Prepare("SELECT 1")
	require.NoError(t, err)
	const comResetConnection = 0x1f
	connection.ResetSequence()
	require.NoError(t, connection.WritePacket([]byte{0, 0, 0, 0, comResetConnection}))
	_, err = connection.ReadOKPacket()
	require.NoError(t, err)
	require.False(t, connection.IsInTransaction())
	_, err = prepared.Execute()
	require.ErrorContains(t, err, "1243")
	result, err := connection.Execute("SELECT COUNT(*) = 0 AND @v IS NULL FROM t")
	require.NoError(t, err)
	isReset, err := result.GetInt(0, 0)
	require.NoError(t, err)
	require.EqualValues(t, 1, isReset)
}

func testKill(t *testing.T, endpoint sqlclient.Endpoint) {
	database := createDatabase(t, endpoint, "CREATE TABLE t (id INT PRIMARY KEY, v INT)", "INSERT INTO t VALUES (1, 0)")
	holder, victim, killer := connect(t, endpoint, database), connect(t, endpoint, database), connect(t, endpoint, database)
	victimID := victim.query("SELECT CONNECTION_ID()")
	holder.execute("BEGIN", "UPDATE t SET v = 1")
	blocked := victim.start("UPDATE t SET v = 2")
	killer.waitUntilRunning("UPDATE t SET v = 2")
	killer.execute("KILL QUERY " + victimID)
	requireErrorNumber(t, 1317, <-blocked, "killed statement")
	holder.execute("COMMIT")
	victim.requireRows("1", "SELECT v FROM t FOR UPDATE")
	killer.execute("KILL " + victimID)
	clustertest.WaitUntil(t, func() error {
		if victim.try("SELECT 1") == nil {
			return sql.ErrNoRows
		}
		return nil
	})
	killer.requireError(1094, "KILL 4000000000")
}

func testCharacterSets(t *testing.T, endpoint sqlclient.Endpoint) {
	database := createDatabase(t, endpoint, "CREATE TABLE t (id INT PRIMARY KEY, v VARCHAR(10), b VARBINARY(10))")
	latin1 := connect(t, endpoint, database, func(config *mysql.Config) { config.Collation = "latin1_swedish_ci" })
	latin1.execute("INSERT INTO t VALUES (1, '\xe9\x80', _binary'\xe9')", "INSERT INTO t VALUES (2, '\xe9\x80', '\xe9')")
	require.NoError(t, latin1.try("INSERT INTO t VALUES (3, ?, ?)", "\xe9\x80", []byte{0xe9}))
	latin1.requireRows("\xe9\x80,latin1", "SELECT v, @@character_set_client FROM t WHERE id = 1")
	c := connect(t, endpoint, database)
	c.execute("INSERT INTO t VALUES (4, 'é€', '\xe9')")
	c.requireRows("é€,E9;é€,E9;é€,E9;é€,E9", "SELECT v, HEX(b) FROM t ORDER BY id")
	c.execute("SET NAMES cp1251", "UPDATE t SET v = '\xe6' WHERE id = 1")
	c.requireRows("D0B6,\xe6", "SELECT HEX(v), v FROM t WHERE id = 1")
}

func testCachedPlans(t *testing.T, endpoint sqlclient.Endpoint) {
	database := createDatabase(t, endpoint, "CREATE TABLE t (id INT PRIMARY KEY, v VARCHAR(10), KEY (v))", "INSERT INTO t VALUES (1, '1'), (2, '01'), (3, 'a')")
	c, other := connect(t, endpoint, database), connect(t, endpoint, database)
	// One template serves literals of every type.
	for _, pair := range [][2]string{{"'1'", "1"}, {"1", "1;2"}, {"'A'", "3"}, {"1.0", "1;2"}, {"0", "3"}, {"-1", ""}, {"'01'", "2"}} {
		c.requireRows(pair[1], "SELECT id FROM t WHERE v = "+pair[0]+" ORDER BY id")
	}
	for _, pair := range [][2]string{{"1", "1"}, {"1.5", ""}, {"'2'", "01"}, {"4294967297", ""}, {"3.0", "a"}} {
		c.requireRows(pair[1], "SELECT v FROM t WHERE id = "+pair[0])
	}
	prepared, err := c.PrepareContext(t.Context(), "SELECT * FROM t WHERE id = ?")
	require.NoError(t, err)
	defer prepared.Close()
	for _, step := range [][2]string{{"DO 0", "3,a"}, {"ALTER TABLE t ADD w INT DEFAULT 7", "3,a,7"}, {"ALTER TABLE t DROP v", "3,7"}, {"TRUNCATE t", ""}} {
		other.execute(step[0])
		c.requireRows(step[1], "SELECT * FROM t WHERE id = 3")
		rows, err := prepared.QueryContext(t.Context(), 3)
		require.NoError(t, err)
		require.Equal(t, step[1], formatRows(t, rows))
	}
	c.execute("INSERT INTO t VALUES (1, 1)", "INSERT IGNORE INTO t VALUES (1, 1)")
	require.Contains(t, c.query("SHOW WARNINGS"), "1062")
	c.execute("INSERT IGNORE INTO t VALUES (2, 2)")
	c.requireRows("", "SHOW WARNINGS")
	c.requireRows("", `SELECT id FROM t WHERE w = "id"`)
	c.execute("SET sql_mode = 'ANSI_QUOTES'")
	c.requireRows("1;2", `SELECT id FROM t WHERE w = "id"`)
	c.execute("USE information_schema")
	require.Error(t, c.try("SELECT * FROM t WHERE id = 3"))
}
