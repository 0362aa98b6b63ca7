//go:build mysql

package migration_test

import (
	"database/sql"
	"fmt"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/testenv/clustertest"
	"github.com/transload/transload/internal/testenv/mysqltest"
)

const parsedColumns = "input CHAR(10), day DATE AS (STR_TO_DATE(input, '%Y-%m-%d')) STORED"

// openInStrictDateMode leaves the only cached object of a table of the source in NO_ZERO_DATE.
func openInStrictDateMode(t *testing.T, session *sql.Conn, tableName string) {
	clustertest.Execute(t, session, "SET sql_mode = 'NO_ZERO_DATE'", "FLUSH LOCAL TABLES "+tableName, "SELECT * FROM "+tableName, "SET sql_mode = DEFAULT")
}

func TestMySQLsOwnReplicaParsesAZeroDateInTheCachedMode(t *testing.T) {
	t.Parallel()
	primaryServer := mysqltest.Start(t)
	primary, err := primaryServer.Connect(t, "").Conn(t.Context())
	require.NoError(t, err)
	defer primary.Close()
	replica, err := mysqltest.Start(t, "--table-open-cache-instances=1", "--server-id=77").Connect(t, "").Conn(t.Context())
	require.NoError(t, err)
	defer replica.Close()
	host, port, err := net.SplitHostPort(primaryServer.Address)
	require.NoError(t, err)
	clustertest.Execute(t, replica, fmt.Sprintf("CHANGE REPLICATION SOURCE TO SOURCE_HOST = '%s', SOURCE_PORT = %s, SOURCE_USER = '%s', SOURCE_PASSWORD = '%s', "+
		"GET_SOURCE_PUBLIC_KEY = 1, SOURCE_AUTO_POSITION = 1", host, port, primaryServer.User, primaryServer.Password), "START REPLICA")
	replicateStatements := func(statements ...string) {
		clustertest.Execute(t, primary, statements...)
		require.Equal(t, "0", queryValue(t, replica, fmt.Sprintf("SELECT WAIT_FOR_EXECUTED_GTID_SET('%s', 60)", readExecutedSet(t, primary))))
	}
	replicateStatements("CREATE DATABASE d", "CREATE TABLE d.t ("+parsedColumns+", PRIMARY KEY (input))")
	openInStrictDateMode(t, replica, "d.t")
	replicateStatements("SET sql_mode = ''", "INSERT INTO d.t (input) VALUES ('0000-00-00')")
	const query = "SELECT QUOTE(day) FROM d.t"
	require.Equal(t, "'0000-00-00'", queryValue(t, primary, query))
	require.Equal(t, "NULL", queryValue(t, replica, query))
}

func TestRollbackFailsIfTheOldSourceParsedAZeroDateInAnotherMode(t *testing.T) {
	k := newMySQLTakeover(t, 1, "--sql-mode=", "--table-open-cache-instances=1")
	k.execute("CREATE TABLE keyed (id INT PRIMARY KEY, "+parsedColumns+")", "CREATE TABLE keyless ("+parsedColumns+")", "CREATE TABLE large LIKE keyed")
	k.follow()
	k.RunCLI("migrate", "cutover")
	cluster, reader := k.openSession(k.connect(k.Nodes[0])), k.openSession(k.source)
	for _, test := range []struct{ tableName, statement, expectedText string }{
		{"keyed", "INSERT INTO keyed (id, input) VALUES (1, '2020-01-01'), (2, '0000-00-00')", "other generated values in row (id=2)"},
		{"keyless", "INSERT INTO keyless (input) VALUES ('0000-00-00')", "the source and the cluster differ"},
		// These rows are too many to record, so the whole table is compared.
		{"large", "INSERT INTO large (id, input) WITH RECURSIVE s (n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM s WHERE n < 49) " +
			"SELECT 50 * a.n + b.n, '2020-00-01' FROM s a, s b", "`large`: row (id=0) differs in day"},
	} {
		openInStrictDateMode(t, reader, test.tableName)
		clustertest.Execute(t, cluster, test.statement)
		k.requireRejection(test.expectedText, "migrate", "rollback")
		clustertest.Execute(t, cluster, "TRUNCATE "+test.tableName)
	}
	clustertest.Execute(t, cluster, "INSERT INTO keyed (id, input) VALUES (2, '0000-00-00')")
	k.RunCLI("migrate", "rollback")
	k.requireSameData()
}
