//go:build mysql

package unlogged

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/load"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/testenv/mysqltest"
)

func TestSnapshotReadsAgainWhateverMayHaveChanged(t *testing.T) {
	config, err := source.ParseURL(mysqltest.Start(t, "--innodb-file-per-table=OFF", "--innodb-flush-log-at-trx-commit=0", "--sync-binlog=0", "--table-open-cache-instances=1").FormatURL())
	require.NoError(t, err)
	connect := func() *source.Conn {
		conn, err := source.Connect(t.Context(), config)
		require.NoError(t, err)
		t.Cleanup(conn.Close)
		require.NoError(t, conn.Execute(t.Context(), source.DisableStatisticsCache))
		return conn
	}
	conn, application, schema := connect(), connect(), catalog.New()
	statements := []string{"CREATE DATABASE d", "CREATE TABLE d.Parted (id INT AUTO_INCREMENT PRIMARY KEY) PARTITION BY HASH (id) PARTITIONS 2"}
	for index := range MinProvenTableCount - 1 {
		statements = append(statements, fmt.Sprintf("CREATE TABLE d.t%d (id INT AUTO_INCREMENT PRIMARY KEY, code INT UNIQUE)", index))
	}
	for _, statement := range statements {
		require.NoError(t, application.Execute(t.Context(), statement))
		planned, err := ddl.Plan(schema, ddl.Session{Origin: ddl.OriginStream}, statement)
		require.NoError(t, err)
		schema, err = schema.Apply(planned.Change)
		require.NoError(t, err)
	}
	require.NoError(t, application.Execute(t.Context(), "USE d", "INSERT INTO t1 VALUES (1, 1)", "INSERT INTO t2 VALUES (1, 1)", "CREATE USER clerk",
		"CREATE TRIGGER copy AFTER INSERT ON t3 FOR EACH ROW INSERT INTO t4 VALUES ()"))
	const minDefinitionCacheSize = 400
	evictTables := fmt.Sprintf("SET GLOBAL table_open_cache = 16, GLOBAL table_definition_cache = %d; DO (SELECT 1 FROM t13 LIMIT 1)", minDefinitionCacheSize)
	for index := range minDefinitionCacheSize {
		require.NoError(t, application.Execute(t.Context(), fmt.Sprintf("CREATE VIEW v%d AS SELECT 1", index)))
		evictTables += fmt.Sprintf("; SELECT * FROM v%d", index)
	}
	evictTables += "; SET GLOBAL table_open_cache = DEFAULT, GLOBAL table_definition_cache = 2000"
	var snapshot Snapshot
	readAfter := func(script string) int {
		results, err := application.QueryPipelined(t.Context(), strings.Split(script, "; "))
		require.NoError(t, err)
		for _, result := range results {
			require.Contains(t, []uint16{0, sqlerror.DuplicateEntry}, source.GetErrorNumber(result.Err), "%v", result.Err)
		}
		require.NoError(t, snapshot.ReadServerState(t.Context(), conn, source.Selection{}))
		readCount, err := snapshot.Counters.Update(t.Context(), conn, source.Selection{}, schema)
		require.NoError(t, err)
		return readCount
	}

	const all, setInstrument = MinProvenTableCount, "UPDATE performance_schema.setup_instruments SET ENABLED = '%s' WHERE NAME = 'wait/io/table/sql/handler'"
	for _, test := range []struct {
		script, table     string
		expectedValue     uint64
		expectedReadCount int
	}{
		{"DO 0", "t1", 2, all},
		{"SELECT * FROM t1", "t1", 2, 0},
		{"BEGIN; INSERT INTO t0 VALUES (); ROLLBACK", "t0", 2, 1},
		{"INSERT INTO t1 (code) VALUES (1)", "t1", 3, 1},
		{"INSERT IGNORE INTO t1 (code) VALUES (1); FLUSH TABLES", "t1", 4, 1},
		{"INSERT INTO t1 (code) VALUES (1) ON DUPLICATE KEY UPDATE code = 1", "t1", 5, 1},
		{"BEGIN; UPDATE t2 SET id = 50; ROLLBACK", "t2", 51, 1},
		{"BEGIN; INSERT INTO t3 VALUES (); ROLLBACK", "t4", 2, 2},
		{"BEGIN; INSERT INTO Parted VALUES (); ROLLBACK", "Parted", 2, 1},
		{"ALTER TABLE t5 AUTO_INCREMENT = 70", "t5", 70, all},
		{"INSERT INTO t6 VALUES (); TRUNCATE performance_schema.table_io_waits_summary_by_table", "t6", 2, all},
		{"SET sql_log_bin = 0; DROP TABLE t9; CREATE TABLE t9 (id INT AUTO_INCREMENT PRIMARY KEY, code INT UNIQUE) AUTO_INCREMENT = 5000", "t9", 5000, 0},
		{"CREATE TEMPORARY TABLE scratch (id INT)", "t9", 5000, 0},
		{fmt.Sprintf(setInstrument+"; BEGIN; INSERT INTO t10 VALUES (); ROLLBACK; "+setInstrument, "NO", "YES"), "t10", 2, 0},
		{fmt.Sprintf(setInstrument+"; BEGIN; INSERT INTO t11 VALUES (); ROLLBACK; FLUSH TABLES; "+setInstrument, "NO", "YES"), "t11", 2, 0},
		{fmt.Sprintf(setInstrument+"; BEGIN; INSERT INTO t12 VALUES (); ROLLBACK; "+evictTables+"; "+setInstrument, "NO", "YES"), "t12", 2, 0},
		{fmt.Sprintf(setInstrument+"; BEGIN; INSERT INTO Parted VALUES (); ROLLBACK; "+setInstrument, "NO", "YES"), "Parted", 3, 0},
		{fmt.Sprintf(setInstrument, "NO") + "; INSERT INTO t7 VALUES ()", "t7", 2, all},
		{"INSERT INTO t7 VALUES (); " + fmt.Sprintf(setInstrument, "YES"), "t7", 3, all},
		{"UPDATE performance_schema.threads SET INSTRUMENTED = 'NO' WHERE PROCESSLIST_ID = CONNECTION_ID(); INSERT INTO t8 VALUES ()", "t8", 2, all},
	} {
		require.Equal(t, test.expectedReadCount, readAfter(test.script), test.script)
		require.Equal(t, test.expectedValue, snapshot.Counters.byName[ddl.Name{Database: "d", Name: test.table}].nextValue, test.script)
		var complete Counters
		_, err := complete.Update(t.Context(), conn, source.Selection{}, schema)
		require.NoError(t, err)
		require.Equal(t, complete.byName, snapshot.Counters.byName, test.script)
	}

	// With the instruments locked, only a counted write costs a query for its table. A change of an instrument ends the lock.
	require.NoError(t, application.Execute(t.Context(), "UPDATE performance_schema.threads SET INSTRUMENTED = 'YES'"))
	countQueriesAfter := func(script string) int {
		readSelectCount := func() int {
			row, err := conn.QueryRow(t.Context(), "SHOW SESSION STATUS LIKE 'Com_select'", 2)
			require.NoError(t, err)
			count, err := strconv.Atoi(row[1])
			require.NoError(t, err)
			return count
		}
		earlierCount := readSelectCount()
		readAfter(script)
		return readSelectCount() - earlierCount
	}
	readAfter("DO 0")
	unlockedCount := countQueriesAfter("DO 0")
	// An overloaded host can delay the lock's monitor beyond its session's timeout.
	require.Eventually(t, func() bool {
		snapshot.Counters.LockInstruments(t.Context(), config)
		readAfter("DO 0")
		return countQueriesAfter("BEGIN; INSERT INTO t14 (id) VALUES (40); ROLLBACK") < unlockedCount-MinProvenTableCount/2
	}, time.Minute, time.Millisecond)
	require.EqualValues(t, 41, snapshot.Counters.byName[ddl.Name{Database: "d", Name: "t14"}].nextValue)
	// The access counts also show a read, but not the opening of a table by Update. After many reads, the write counts decide.
	scanOfAllTables := "DO 0"
	for index := range MinProvenTableCount - 1 {
		scanOfAllTables += fmt.Sprintf("; SELECT * FROM t%d", index)
	}
	for _, test := range []struct {
		script            string
		expectedValue     uint64
		expectedReadCount int
	}{
		{"DO 0", 41, 0},
		{"SELECT * FROM t1", 41, 1},
		{"BEGIN; INSERT INTO t14 VALUES (); ROLLBACK", 42, 1},
		{"BEGIN; INSERT INTO t14 VALUES (); ROLLBACK", 43, 1},
		{scanOfAllTables + "; BEGIN; INSERT INTO t14 VALUES (); ROLLBACK", 44, 1},
		{"DO 0", 44, 0},
		{"ALTER TABLE t14 AUTO_INCREMENT = 90", 90, all},
	} {
		if readCount := readAfter(test.script); snapshot.Counters.proof.lock != nil {
			require.Equal(t, test.expectedReadCount, readCount, test.script)
		}
		require.Equal(t, test.expectedValue, snapshot.Counters.byName[ddl.Name{Database: "d", Name: "t14"}].nextValue, test.script)
	}
	readAfter(fmt.Sprintf(setInstrument+"; BEGIN; INSERT INTO t15 VALUES (); ROLLBACK; "+setInstrument, "NO", "YES"))
	require.EqualValues(t, 2, snapshot.Counters.byName[ddl.Name{Database: "d", Name: "t15"}].nextValue)

	proof := snapshot.accountsProof
	readAfter("INSERT INTO t0 VALUES ()")
	require.True(t, proof != "" && proof == snapshot.accountsProof, "a write of a row must not change the proof of the accounts")
	for _, script := range []string{
		"GRANT SELECT (id) ON d.t0 TO clerk", "SET GLOBAL sql_mode = 'ANSI'", "UPDATE mysql.user SET Insert_priv = 'Y' WHERE User = 'clerk'", "FLUSH PRIVILEGES",
		"UPDATE mysql.user SET password_lifetime = 9 WHERE User = 'clerk'", "DROP USER clerk",
	} {
		previous := snapshot.Server
		readAfter(script)
		expected, err := load.ReadServerState(t.Context(), conn)
		require.NoError(t, err)
		require.Equal(t, describeServerState(t, expected), describeServerState(t, snapshot.Server), script)
		require.Equal(t, strings.Contains(script, "Insert_priv"), assert.ObjectsAreEqual(describeServerState(t, previous), describeServerState(t, expected)), script)
	}
}

// describeServerState returns the fields of server, with the records of its accounts in place of their cache.
func describeServerState(t *testing.T, server *load.ServerState) []any {
	var transaction logentry.Transaction
	require.NoError(t, server.AddToTransaction(&transaction, &statemachine.State{}))
	return []any{server.Settings, server.CutoverSettings, server.AccountNames, server.AccountFailures, transaction.Records}
}
