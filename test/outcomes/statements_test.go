package outcomes

import (
	"database/sql"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/testenv/clustertest"
)

func connect(t *testing.T, endpoint sqlclient.Endpoint, statements ...string) *sql.Conn {
	connection, err := clustertest.Connect(t, endpoint, "d").Conn(t.Context())
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	clustertest.Execute(t, connection, statements...)
	return connection
}

// queryValues joins all values of a result with commas.
func queryValues(t *testing.T, connection *sql.Conn, query string) string {
	var texts []string
	require.NoError(t, sqlclient.VisitRows(t.Context(), connection, query, func(values []sql.RawBytes) error {
		for _, value := range values {
			texts = append(texts, string(value))
		}
		return nil
	}))
	return strings.Join(texts, ",")
}

func requireErrorNumber(t *testing.T, expected uint16, connection *sql.Conn, statement string) {
	t.Helper()
	_, err := connection.ExecContext(t.Context(), statement)
	require.Equal(t, expected, sqlclient.GetErrorNumber(err), "%s: %v", statement, err)
}

func TestFollowerCompletesStatementsWhoseLeaderCrashesAfterTheCommit(t *testing.T) {
	directory := t.TempDir()
	t.Setenv(failpoint.DirectoryVariable, directory)
	failpointPath, cluster := filepath.Join(directory, "after-forwarded-commit"), startCluster(t)
	prepareCrash := func(statements ...string) *sql.Conn {
		require.NoFileExists(t, failpointPath)
		cluster.StartNodes()
		connection := connect(t, cluster.Followers()[0].Endpoint, statements...)
		require.NoError(t, os.WriteFile(failpointPath, nil, 0o600))
		return connection
	}

	connection := prepareCrash()
	result, err := connection.ExecContext(t.Context(), "INSERT IGNORE INTO t (token) VALUES (1), (2), (1)")
	require.NoError(t, err)
	rowCount, _ := result.RowsAffected()
	require.EqualValues(t, 2, rowCount)
	require.Equal(t, "Warning,1062,Duplicate entry '1' for key 't.token'", queryValues(t, connection, "SHOW WARNINGS"))
	require.Equal(t, "1", queryValues(t, connection, "SELECT LAST_INSERT_ID()"))

	connection = prepareCrash("CREATE TRIGGER total AFTER UPDATE ON t FOR EACH ROW SET @total = @total + NEW.token",
		"SET @total = 100", "PREPARE p FROM 'UPDATE t SET token = token + 10'")
	clustertest.Execute(t, connection, "EXECUTE p")
	require.Equal(t, "2,123", queryValues(t, connection, "SELECT ROW_COUNT(), @total"))

	connection = prepareCrash("SET autocommit = 0", "INSERT INTO t (token) VALUES (3)")
	clustertest.Execute(t, connection, "SET autocommit = 1")
	require.Equal(t, "1", queryValues(t, connection, "SELECT @@autocommit"))

	connection = prepareCrash("DO GET_LOCK('l', 0)", "BEGIN", "INSERT INTO t (token) VALUES (4)")
	clustertest.Execute(t, connection, "COMMIT")
	requireErrorNumber(t, sqlerror.AbortedConnection, connection, "INSERT INTO t (token) VALUES (0)")

	connection = prepareCrash("CREATE PROCEDURE p() INSERT INTO t (token) VALUES (5)")
	requireErrorNumber(t, sqlerror.ErrorDuringCommit, connection, "CALL p()")
	require.Equal(t, "3,4,5,11,12", queryValues(t, connection, "SELECT token FROM t ORDER BY token"))
}

func TestCommitStatusIsFinal(t *testing.T) {
	cluster := startCluster(t)
	connect(t, cluster.Leader().Endpoint, "CREATE PROCEDURE restart_transaction() BEGIN ROLLBACK; START TRANSACTION; END")
	for _, writerNode := range cluster.Nodes {
		for _, observerNode := range cluster.Nodes {
			writer, observer := connect(t, writerNode.Endpoint, "DELETE FROM t"), connect(t, observerNode.Endpoint)
			beginInsert := func() (statusQuery string) {
				clustertest.Execute(t, writer, "BEGIN", "INSERT INTO t (token) VALUES (1)")
				return "TRANSLOAD COMMIT STATUS '" + queryValues(t, writer, "TRANSLOAD COMMIT ID") + "'"
			}
			fenced := beginInsert()
			require.Equal(t, "rolled back", queryValues(t, observer, fenced))
			requireErrorNumber(t, sqlerror.Deadlock, writer, "COMMIT")
			rolledBack := beginInsert()
			clustertest.Execute(t, writer, "ROLLBACK AND CHAIN", "INSERT INTO t (token) VALUES (2)", "COMMIT")
			restarted := beginInsert()
			clustertest.Execute(t, writer, "CALL restart_transaction()", "INSERT INTO t (token) VALUES (4)", "COMMIT")
			committed := beginInsert()
			clustertest.Execute(t, writer, "COMMIT", "INSERT INTO t (token) VALUES (3)")
			otherCluster := strings.Replace(rolledBack, "'", "'0", 1)
			for statusQuery, expected := range map[string]string{
				fenced: "rolled back", rolledBack: "rolled back", restarted: "rolled back", committed: "committed", otherCluster: "unknown",
			} {
				require.Equal(t, expected, queryValues(t, observer, statusQuery))
			}
			requireErrorNumber(t, sqlerror.WrongArguments, observer, "TRANSLOAD COMMIT STATUS '1-2-3'")
		}
	}
}

func TestCommitIDEndsWithItsTransaction(t *testing.T) {
	cluster := startCluster(t)
	connect(t, cluster.Leader().Endpoint, "CREATE PROCEDURE read_only() SELECT COUNT(*) INTO @count FROM t", "CREATE PROCEDURE fail() INSERT INTO missing VALUES (1)",
		"CREATE PROCEDURE roll_back() BEGIN START TRANSACTION; INSERT INTO t (token) VALUES (1); ROLLBACK; END")
	for _, node := range cluster.Nodes {
		for statements, expected := range map[string]string{
			"CALL roll_back()": "rolled back", "CALL fail()": "rolled back", "CREATE TABLE t (id INT)": "rolled back", "INSERT INTO t VALUES (x)": "rolled back",
			"CALL read_only()": "committed", "SET autocommit = 0; INSERT INTO t VALUES ('": "committed",
		} {
			connection := connect(t, node.Endpoint, "DELETE FROM t")
			commitID := queryValues(t, connection, "TRANSLOAD COMMIT ID")
			for statement := range strings.SplitSeq(statements, "; ") {
				_, _ = connection.ExecContext(t.Context(), statement)
			}
			clustertest.Execute(t, connection, "INSERT INTO t (token) VALUES (2)", "COMMIT")
			require.Equal(t, expected, queryValues(t, connection, "TRANSLOAD COMMIT STATUS '"+commitID+"'"), statements)
		}
	}
}

func TestSignalOfDeadlockKeepsTransaction(t *testing.T) {
	for _, node := range startCluster(t).Nodes {
		connection := connect(t, node.Endpoint, "BEGIN", "INSERT INTO t (token) VALUES (1)")
		requireErrorNumber(t, sqlerror.Deadlock, connection, "SIGNAL SQLSTATE '40001' SET MYSQL_ERRNO = 1213")
		require.Equal(t, "1", queryValues(t, connection, "SELECT token FROM t"))
		clustertest.Execute(t, connection, "ROLLBACK")
	}
}

func TestNodesAssignDisjointConnectionIDs(t *testing.T) {
	cluster, remainders := startCluster(t), map[string]bool{}
	for _, node := range cluster.Nodes {
		connect(t, node.Endpoint, "TABLE t") // The node then knows all members.
		for range 20 {
			remainders[queryValues(t, connect(t, node.Endpoint), "SELECT CONNECTION_ID() % 16")] = true
		}
	}
	require.Len(t, remainders, len(cluster.Nodes))
}
