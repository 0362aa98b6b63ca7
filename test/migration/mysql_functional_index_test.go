//go:build mysql

package migration_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/testenv/clustertest"
)

func TestUniqueIndexOnLowercaseTextIsTakenOver(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	createTable := func(name string) {
		k.execute("CREATE TABLE "+name+" (id INT PRIMARY KEY, email VARCHAR(20) COLLATE utf8mb4_bin)", "INSERT INTO "+name+" VALUES (1, 'Ann'), (2, 'Bob')",
			"CREATE UNIQUE INDEX by_email ON "+name+" ((LOWER(email)))", "UPDATE "+name+" SET email = 'VIỆT' WHERE id = 2")
	}
	createTable("loaded")
	k.follow()
	createTable("streamed")
	k.RunCLI("migrate", "wait")
	k.RunCLI("migrate", "verify")
	k.RunCLI("migrate", "cutover")

	session := k.openSession(k.connect(k.Leader()))
	for _, table := range []string{"loaded", "streamed"} {
		require.Equal(t, "2", queryValue(t, session, "SELECT id FROM "+table+" FORCE INDEX (by_email) WHERE LOWER(email) = 'việt'"))
		_, err := session.ExecContext(t.Context(), "INSERT INTO "+table+" VALUES (3, 'aNN')")
		require.EqualValues(t, sqlerror.DuplicateEntry, sqlclient.GetErrorNumber(err))
		clustertest.Execute(t, session, "INSERT INTO "+table+" VALUES (3, 'BOB')", "CREATE UNIQUE INDEX by_uppercase ON "+table+" ((UPPER(email)))")
	}
	k.RunCLI("migrate", "rollback")
	k.requireSameData()
}

func TestIndexesOnExpressionsAreTakenOver(t *testing.T) {
	const code = "CAST(document ->> '$.code' AS CHAR(8)) COLLATE utf8mb4_0900_ai_ci"
	k := newMySQLTakeover(t, 3)
	createTable := func(name string) {
		k.execute("CREATE TABLE "+name+" (id INT PRIMARY KEY, document JSON, at DATETIME, UNIQUE by_code (("+code+")))",
			"INSERT IGNORE INTO "+name+` VALUES (1, '{"code": "a"}', '2024-01-02 03:00:00'), (2, '{"code": "b"}', '0000-00-00'), (3, '{}', '2023-01-01')`,
			"CREATE INDEX by_day ON "+name+" ((TO_DAYS(at) DIV 7), id)", "UPDATE "+name+" SET document = JSON_SET(document, '$.code', 'c') WHERE id = 1")
	}
	createTable("loaded")
	k.follow()
	createTable("streamed")
	for _, command := range []string{"wait", "verify", "cutover"} {
		k.RunCLI("migrate", command)
	}

	session := k.openSession(k.connect(k.Leader()))
	for _, table := range []string{"loaded", "streamed"} {
		lookup := "SELECT id FROM " + table + " WHERE " + code + " = 'c'"
		require.Contains(t, queryValue(t, session, "EXPLAIN FORMAT=TREE "+lookup), "by_code")
		require.Equal(t, "1", queryValue(t, session, lookup))
		require.Equal(t, "1", queryValue(t, session, "SELECT id FROM "+table+" FORCE INDEX (by_day) ORDER BY TO_DAYS(at) DIV 7 DESC LIMIT 1"))
		_, err := session.ExecContext(t.Context(), "INSERT INTO "+table+` VALUES (4, '{"code": "C"}', NULL)`)
		require.EqualValues(t, sqlerror.DuplicateEntry, sqlclient.GetErrorNumber(err))
		clustertest.Execute(t, session, "DELETE FROM "+table+" WHERE id = 2", "INSERT INTO "+table+` VALUES (4, '{"code": "b"}', NULL)`)
	}
	k.RunCLI("migrate", "rollback")
	k.requireSameData()
}

func TestReverseStreamIsRefusedForAnIndexThatSessionsWriteInAnotherZone(t *testing.T) {
	k := newMySQLTakeover(t, 1, "--default-time-zone=+02:00")
	k.execute("CREATE TABLE visits (id INT PRIMARY KEY, at TIMESTAMP NULL, KEY by_day ((DATE(at))))")
	session := k.openSession(k.source)
	_, err := session.ExecContext(t.Context(), "SET time_zone = '+05:00'")
	require.NoError(t, err)
	require.Regexp(t, "A rollback will not be possible.*`by_day`", k.RunCLI("migrate", "check", "--source", k.sourceEndpoint.FormatURL()))
	k.follow()
	require.Contains(t, k.requireRejection("functional index `by_day`", "migrate", "cutover"), "--no-reverse-stream")
	_, err = session.ExecContext(t.Context(), "SET time_zone = '+2:00'")
	require.NoError(t, err)
	k.RunCLI("migrate", "cutover")
}
