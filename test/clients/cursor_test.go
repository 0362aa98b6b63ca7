package clients

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	protocol "github.com/go-mysql-org/go-mysql/client"
	"github.com/go-mysql-org/go-mysql/mysql"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/clustertest"
)

const cursorStatusMask = mysql.SERVER_STATUS_CURSOR_EXISTS | mysql.SERVER_STATUS_LAST_ROW_SEND

// cursorClient sends the commands of server-side cursors, which no Go driver does. Its queries return one string column.
type cursorClient struct {
	*protocol.Conn
	t *testing.T
}

func connectCursorClient(t *testing.T, endpoint sqlclient.Endpoint, database string, hasEOFPackets bool) cursorClient {
	connection, err := protocol.Connect(endpoint.Address, endpoint.User, endpoint.Password, database, func(connection *protocol.Conn) error {
		if connection.UnsetCapability(mysql.CLIENT_QUERY_ATTRIBUTES); hasEOFPackets {
			connection.UnsetCapability(mysql.CLIENT_DEPRECATE_EOF)
		}
		return nil
	})
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	require.Equal(t, !hasEOFPackets, strings.Contains(connection.CapabilityString(), "CLIENT_DEPRECATE_EOF"))
	return cursorClient{connection, t}
}

func (c cursorClient) execute(statement string) {
	_, err := c.Execute(statement)
	require.NoError(c.t, err, statement)
}

func (c cursorClient) sendCommand(command byte, statementID uint32, arguments ...byte) {
	c.ResetSequence()
	require.NoError(c.t, c.WritePacket(append(binary.LittleEndian.AppendUint32([]byte{0, 0, 0, 0, command}, statementID), arguments...)))
}

func (c cursorClient) readPayload() []byte {
	payload, err := c.ReadPacket()
	require.NoError(c.t, err)
	if payload[0] == mysql.ERR_HEADER {
		require.NoError(c.t, c.HandleErrorPacket(payload))
	}
	return payload
}

func (c cursorClient) prepare(query string) (statementID uint32) {
	statement, err := c.Prepare(query)
	require.NoError(c.t, err)
	return statement.ID
}

func (c cursorClient) requestCursor(statementID uint32) {
	c.sendCommand(mysql.COM_STMT_EXECUTE, statementID, 1, 1, 0, 0, 0)
}

func (c cursorClient) openCursor(statementID uint32) {
	c.requestCursor(statementID)
	require.Equal(c.t, []byte{1}, c.readPayload(), "column count")
	c.readPayload()
	c.requireCursorStatus(mysql.SERVER_STATUS_CURSOR_EXISTS, c.readPayload())
}

func (c cursorClient) requireCursorStatus(expected uint16, end []byte) {
	require.Equal(c.t, mysql.EOF_HEADER, end[0])
	require.Equal(c.t, expected, binary.LittleEndian.Uint16(end[3:])&cursorStatusMask)
}

// fetchRows requires the cursor to end exactly if it has fewer than rowCount rows left.
func (c cursorClient) fetchRows(statementID uint32, rowCount int) (values []string) {
	c.sendCommand(mysql.COM_STMT_FETCH, statementID, binary.LittleEndian.AppendUint32(nil, uint32(rowCount))...)
	payload := c.readPayload()
	for ; payload[0] != mysql.EOF_HEADER; payload = c.readPayload() {
		value, _, _, err := mysql.LengthEncodedString(payload[2:])
		require.NoError(c.t, err)
		values = append(values, string(value))
	}
	if len(values) < rowCount {
		c.requireCursorStatus(mysql.SERVER_STATUS_LAST_ROW_SEND, payload)
	} else {
		c.requireCursorStatus(mysql.SERVER_STATUS_CURSOR_EXISTS, payload)
	}
	return values
}

func (c cursorClient) requireOK() {
	_, err := c.ReadOKPacket()
	require.NoError(c.t, err)
}

// requireError skips the column count and definition, which MySQL sends before it executes a query.
func (c cursorClient) requireError(expected int) {
	payload, err := c.ReadPacket()
	if err == nil && len(payload) == 1 {
		c.readPayload()
		payload, err = c.ReadPacket()
	}
	require.NoError(c.t, err)
	require.Equal(c.t, mysql.ERR_HEADER, payload[0])
	require.ErrorContains(c.t, c.HandleErrorPacket(payload), fmt.Sprint("ERROR ", expected))
}

func (c cursorClient) requireFetchError(expected int, statementID uint32) {
	c.sendCommand(mysql.COM_STMT_FETCH, statementID, 1, 0, 0, 0)
	c.requireError(expected)
}

func testCursors(t *testing.T, endpoint sqlclient.Endpoint) {
	database := createDatabase(t, endpoint, "CREATE TABLE t (id INT PRIMARY KEY, v TEXT)", "INSERT INTO t VALUES (1, 'a'), (2, 'b'), (3, 'c')")
	for _, hasEOFPackets := range []bool{true, false} {
		c := connectCursorClient(t, endpoint, database, hasEOFPackets)
		checkCursorSizes(c)
		checkCursorLifetime(c)
	}
}

func checkCursorSizes(c cursorClient) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, size := range []struct{ rowCount, valueSize int }{{0, 1}, {1, 0}, {200, 10}, {200, 100}, {900, 300}, {1, 17 << 20}} {
		statementID := c.prepare(fmt.Sprintf("WITH RECURSIVE numbers (n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM numbers WHERE n < 900) "+
			"SELECT CONCAT(n, REPEAT('x', %d)) FROM numbers WHERE n < %d", size.valueSize, size.rowCount))
		c.openCursor(statementID)
		var actual []string
		for requestedCount := 0; len(actual) == requestedCount; {
			rowCount := random.IntN(50)
			actual, requestedCount = append(actual, c.fetchRows(statementID, rowCount)...), requestedCount+rowCount
		}
		require.Len(c.t, actual, size.rowCount)
		for index, value := range actual {
			require.Equal(c.t, fmt.Sprint(index)+strings.Repeat("x", size.valueSize), value)
		}
	}
}

func checkCursorLifetime(c cursorClient) {
	first, second := c.prepare("SELECT v FROM t ORDER BY id"), c.prepare("SELECT v FROM t ORDER BY id DESC FOR UPDATE")
	c.requireFetchError(mysql.ER_STMT_HAS_NO_OPEN_CURSOR, first)
	c.openCursor(first)
	c.execute("BEGIN")
	c.execute("UPDATE t SET v = UPPER(v)")
	c.openCursor(second)
	require.Equal(c.t, []string{"a"}, c.fetchRows(first, 1))
	c.execute("ROLLBACK")
	require.Equal(c.t, []string{"C", "B", "A"}, c.fetchRows(second, 3))
	require.Empty(c.t, c.fetchRows(second, 1))
	c.requireFetchError(mysql.ER_STMT_HAS_NO_OPEN_CURSOR, second)

	c.openCursor(first)
	require.Equal(c.t, []string{"a", "b"}, c.fetchRows(first, 2))
	c.sendCommand(mysql.COM_STMT_RESET, first)
	c.requireOK()
	c.requireFetchError(mysql.ER_STMT_HAS_NO_OPEN_CURSOR, first)
	c.openCursor(first)
	c.sendCommand(mysql.COM_STMT_CLOSE, first)
	c.requireFetchError(mysql.ER_UNKNOWN_STMT_HANDLER, first)

	c.requestCursor(c.prepare("SELECT (SELECT v FROM t AS earlier WHERE earlier.id <= t.id) FROM t"))
	c.requireError(mysql.ER_SUBQUERY_NO_1_ROW)
}

func TestCursorsOutlastSwitchesFromBuiltInUpstream(t *testing.T) {
	t.Parallel()
	checkCursorsOutlastSwitches(t, clustertest.StartUpstream(t).Endpoint, "cutover")
}

// checkCursorsOutlastSwitches keeps a cursor open across each of the migrate commands, and across the loss of the leader.
func checkCursorsOutlastSwitches(t *testing.T, source sqlclient.Endpoint, commands ...string) {
	p := startProxiedCluster(t, source, "CREATE TABLE t (id INT PRIMARY KEY, v TEXT)", "INSERT INTO t VALUES (1, 'a'), (2, 'b'), (3, 'c')")
	var c cursorClient
	for _, hasEOFPackets := range []bool{true, false} {
		c = connectCursorClient(t, getApplicationEndpoint(p.Followers()[0]), proxiedDatabase, hasEOFPackets)
		checkCursorSizes(c)
		checkCursorLifetime(c)
	}
	c.requestCursor(c.prepare("WITH ids AS (SELECT 9) DELETE FROM t WHERE id IN (SELECT * FROM ids)"))
	c.requireOK() // MySQL 8.4 returns error 1322.
	statementID := c.prepare("SELECT v FROM t ORDER BY id FOR UPDATE")
	fetchAcross := func(change func()) {
		c.openCursor(statementID)
		require.Equal(t, []string{"a"}, c.fetchRows(statementID, 1))
		change()
		c.execute("SELECT COUNT(*) FROM entries")
		require.Equal(t, []string{"b", "c"}, c.fetchRows(statementID, 5))
	}
	for _, command := range commands {
		fetchAcross(func() { p.RunCLI("migrate", command) })
	}
	fetchAcross(func() { require.NoError(t, p.Leader().Kill(clustertest.NewContext(t))) })
}
