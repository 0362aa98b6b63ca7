package clients

import (
	"testing"

	protocol "github.com/go-mysql-org/go-mysql/client"
	"github.com/go-mysql-org/go-mysql/mysql"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/sqlclient"
)

// openTrackingSession returns a function that changes the state of one session, and requires a report of each change.
func openTrackingSession(t *testing.T, endpoint sqlclient.Endpoint, database string) (requireReports func()) {
	connection, err := protocol.Connect(endpoint.Address, endpoint.User, endpoint.Password, database,
		func(c *protocol.Conn) error { return c.SetCapability(mysql.CLIENT_SESSION_TRACK) })
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	readChanges := func(statement string) mysql.SessionTrackingInfo {
		result, err := connection.Execute(statement)
		require.NoError(t, err, statement)
		if result.SessionTracking == nil {
			return mysql.SessionTrackingInfo{}
		}
		return *result.SessionTracking
	}
	require.Empty(t, readChanges("SET @v = 1"))
	readChanges("SET session_track_system_variables = CONCAT(@@global.session_track_system_variables, ',transaction_isolation')")
	return func() {
		for _, step := range []struct{ statement, variable, expected string }{
			{"SET NAMES latin1", "character_set_client", "latin1"},
			{"SET NAMES latin1", "character_set_client", "latin1"},
			{"SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED", "transaction_isolation", "READ-COMMITTED"},
			{"SET SESSION transaction_isolation = DEFAULT", "transaction_isolation", "REPEATABLE-READ"},
			{"SET autocommit = 0", "autocommit", "OFF"},
			{"DELETE FROM entries WHERE id < 0", "autocommit", ""}, // A follower forwards the rest of the transaction.
			{"SET NAMES utf8mb4", "character_set_client", "utf8mb4"},
			{"SET autocommit = 1", "autocommit", "ON"},
		} {
			require.Equal(t, step.expected, readChanges(step.statement).Variables[step.variable], step.statement)
		}
		for _, name := range []string{"information_schema", database} {
			require.Equal(t, name, readChanges("USE "+name).Schema)
		}
		for _, statement := range []string{"START TRANSACTION READ ONLY", "COMMIT"} {
			require.Empty(t, readChanges(statement).Variables, statement)
		}
	}
}

func testSessionTracking(t *testing.T, endpoint sqlclient.Endpoint) {
	openTrackingSession(t, endpoint, createDatabase(t, endpoint, "CREATE TABLE entries (id INT PRIMARY KEY)"))()
}
