package clients

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/sqlclient"
)

// testReadOnlyMode checks SERVER_STATUS_IN_TRANS_READONLY, and that the mode outlasts the commit of SET autocommit = 1.
func testReadOnlyMode(t *testing.T, endpoint sqlclient.Endpoint) {
	const statusInReadOnlyTransaction = 0x2000
	database := createDatabase(t, endpoint, "CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1)")
	raw := connectCursorClient(t, endpoint, database, false)
	for _, step := range []struct {
		statement string
		isSet     bool
	}{
		{"SET TRANSACTION READ ONLY", false}, {"BEGIN", true}, {"SELECT * FROM t", true}, {"COMMIT AND CHAIN", true}, {"SELECT * FROM t FOR SHARE", true},
		{"DO 1", true}, {"COMMIT", false}, {"BEGIN", false}, {"SELECT * FROM t", false}, {"SET SESSION TRANSACTION READ ONLY", false}, {"COMMIT", false},
		{"SET autocommit = 0", false}, {"SELECT * FROM t FOR SHARE", true}, {"ROLLBACK", false},
	} {
		result, err := raw.Execute(step.statement)
		require.NoError(t, err, step.statement)
		require.Equal(t, step.isSet, result.Status&statusInReadOnlyTransaction != 0, step.statement)
	}
	c := connect(t, endpoint, database)
	for _, read := range []string{"DO 1", "SELECT * FROM t", "SELECT * FROM t FOR SHARE"} {
		c.execute("SET autocommit = 0", "START TRANSACTION READ ONLY", read, "SET autocommit = 1")
		c.requireError(1792, "UPDATE t SET id = id + 1")
		c.execute("SELECT * FROM t", "UPDATE t SET id = id + 1")
	}
	for _, listing := range []string{"SHOW TABLES", "DESCRIBE t"} {
		c.execute("SET autocommit = 0", "START TRANSACTION READ ONLY", "SET autocommit = 1", "SHOW VARIABLES LIKE 'autocommit'", "SHOW CREATE TABLE t")
		c.requireError(1792, "UPDATE t SET id = id + 1")
		c.execute(listing, "UPDATE t SET id = id + 1")
		// A listing within the transaction keeps its isolation level, so the second read sees the second row.
		c.execute("SET TRANSACTION ISOLATION LEVEL READ COMMITTED", "BEGIN", listing, "SELECT * FROM t")
		other := connect(t, endpoint, database)
		other.execute("INSERT INTO t VALUES (100)")
		c.requireError(1242, "SELECT (SELECT id FROM t)")
		c.execute("COMMIT", "DELETE FROM t WHERE id = 100")
	}
}
