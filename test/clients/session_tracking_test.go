package clients

import (
	"testing"

	protocol "github.com/go-mysql-org/go-mysql/client"
	"github.com/go-mysql-org/go-mysql/mysql"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/gtid"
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
	readChanges("SET session_track_gtids = OWN_GTID, session_track_state_change = ON, session_track_transaction_info = CHARACTERISTICS")
	return func() {
		requireTransactionReports(t, readChanges)
		requireGTIDReports(t, connection, func(statement string) string { return readChanges(statement).GTID })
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

func requireTransactionReports(t *testing.T, readChanges func(statement string) mysql.SessionTrackingInfo) {
	const read, write, serializable = "DO (SELECT COUNT(*) FROM entries)", "DELETE FROM entries WHERE id < 0", "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE"
	for _, step := range []struct{ statement, changeFlag, state, characteristics string }{
		{"SET @v = 1", "1", "", ""},
		{read, "", "", ""},
		{write, "", "", ""},
		{"PREPARE s FROM 'DO 1'", "1", "", ""},
		{"EXECUTE s", "", "", ""},
		{"DEALLOCATE PREPARE s", "1", "", ""},
		{"BEGIN", "", "T_______", "START TRANSACTION;"},
		{write, "", "T___W___", ""},
		{read, "", "T_R_W___", ""},
		{"SET @v = 1", "1", "", ""},
		{read, "", "", ""},
		{"COMMIT", "", "________", ""},
		{serializable, "", "", serializable + ";"},
		{"START TRANSACTION READ ONLY", "", "T_______", serializable + "; START TRANSACTION READ ONLY;"},
		{read, "", "T_R_____", ""},
		{"ROLLBACK", "", "________", ""},
		{"START TRANSACTION READ WRITE, WITH CONSISTENT SNAPSHOT", "", "T_R_____", "START TRANSACTION WITH CONSISTENT SNAPSHOT, READ WRITE;"},
		{"COMMIT AND CHAIN", "", "T_______", "START TRANSACTION READ WRITE;"},
		{"COMMIT", "", "________", ""},
		{"LOCK TABLES entries READ", "", "_______L", ""},
		{"UNLOCK TABLES", "", "________", ""},
		{"SET autocommit = 0", "1", "", ""},
		{write, "", "I___W___", ""},
		{"SET autocommit = 1", "1", "________", ""},
		{"CREATE TEMPORARY TABLE staging (id INT)", "1", "", ""},
	} {
		changes := readChanges(step.statement)
		require.Equal(t, []string{step.changeFlag, step.state, step.characteristics}, []string{changes.State, changes.TransactionState, changes.Characteristics}, step.statement)
	}
	readChanges("DROP TEMPORARY TABLE staging")
}

// requireGTIDReports requires a session with session_track_gtids = OWN_GTID. execute returns the GTID set of a statement's response.
func requireGTIDReports(t *testing.T, connection *protocol.Conn, execute func(statement string) string) {
	parseSet := func(text string) gtid.Set {
		set, err := gtid.Parse(text)
		require.NoError(t, err)
		return set
	}
	readExecutedSet := func() gtid.Set {
		execute("DO (SELECT COUNT(*) FROM entries)") // A read of a table makes a follower current.
		result, err := connection.Execute("SELECT @@global.gtid_executed")
		require.NoError(t, err)
		return parseSet(string(result.Values[0][0].AsString()))
	}
	const insertion, deletion = "INSERT INTO entries (id) VALUES (-7)", "DELETE FROM entries WHERE id = -7"
	seen := readExecutedSet()
	for _, step := range []struct {
		statement     string
		expectedCount uint64
	}{
		{insertion, 1}, {"DO 1", 0}, {deletion, 1}, {deletion, 0}, {"BEGIN", 0}, {insertion, 0}, {"ROLLBACK", 0},
		{"BEGIN", 0}, {insertion, 0}, {"BEGIN", 1}, {deletion, 0}, {"COMMIT", 1}, {"COMMIT", 0},
		{"BEGIN", 0}, {insertion, 0}, {"CREATE TABLE tracked (id INT PRIMARY KEY)", 2}, {"CREATE INDEX copy ON tracked (id)", 1}, {"DROP TABLE tracked", 1}, {deletion, 1},
	} {
		reported := parseSet(execute(step.statement))
		require.Equal(t, step.expectedCount, reported.Count(), step.statement)
		require.False(t, seen.Intersects(reported), "%s reported %s after %s", step.statement, reported, seen)
		seen.AddSet(reported)
	}
	require.True(t, readExecutedSet().ContainsSet(seen))
	execute("SET session_track_gtids = ALL_GTIDS")
	for _, statement := range []string{insertion, deletion} {
		reported := parseSet(execute(statement))
		require.True(t, reported.ContainsSet(seen), statement)
		require.Greater(t, reported.Count(), seen.Count(), statement)
		seen = reported
	}
	execute("BEGIN")
	_, err := connection.Execute("SET session_track_gtids = OWN_GTID")
	require.ErrorContains(t, err, "ERROR 1766")
	require.Empty(t, execute("ROLLBACK"))
	execute("SET session_track_gtids = OWN_GTID")
}

func testSessionTracking(t *testing.T, endpoint sqlclient.Endpoint) {
	openTrackingSession(t, endpoint, createDatabase(t, endpoint, "CREATE TABLE entries (id INT PRIMARY KEY)"))()
}
