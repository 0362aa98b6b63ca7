package proxy

import (
	"bytes"
	"context"
	"fmt"
	"strings"

	"github.com/go-mysql-org/go-mysql/mysql"

	"github.com/transload/transload/internal/mysql/wire"
)

// Connection is a client's connection to the node, with its session on the cluster.
type Connection interface {
	// GetWriter and ReadPacket reach the client.
	GetWriter() *wire.Writer
	ReadPacket() ([]byte, error)
	// SetTimeouts takes the values of wait_timeout, net_read_timeout and net_write_timeout on the source, or "" for an unchanged one.
	SetTimeouts(idleSeconds, readSeconds, writeSeconds string)

	// RunCommand executes a command on the cluster, and writes its response, except for an error, to output.
	RunCommand(ctx context.Context, payload []byte, output *wire.Writer) error
	// RunInternalCommand is RunCommand, except that it keeps the session's RowCounts and warnings.
	RunInternalCommand(ctx context.Context, payload []byte, output *wire.Writer) error
	// RunWithCursor calls execute, and opens a cursor on what that writes to GetWriter if the flags of COM_STMT_EXECUTE request one.
	RunWithCursor(statementID uint32, flags byte, text string, execute func() error) error
	// FetchRows serves COM_STMT_FETCH. status has the session's flags.
	FetchRows(arguments []byte, status uint16) error
	// ResetDiagnostics sets the session's RowCounts, and clears its warnings.
	ResetDiagnostics(counts RowCounts)
	// SetLastStatementID makes the next COM_STMT_PREPARE assign the ID after id.
	SetLastStatementID(id uint32)
	GetStatusFlags() uint16
	// GetPinReason names the state of the cluster's session that cannot move, other than a transaction, or returns "".
	GetPinReason() string
	GetInventory() Inventory
	// ResetSession discards all state of the cluster's session but its database.
	ResetSession()
	// ReleaseLocks rolls back the cluster's session, which executes nothing afterward.
	ReleaseLocks()
}

// backend is a session on either side, for the proxy's own commands.
type backend interface {
	exchange(ctx context.Context, payload []byte, visit packetVisitor) error
}

type clusterBackend struct {
	connection   Connection
	capabilities wire.Capabilities
}

func (b clusterBackend) exchange(ctx context.Context, payload []byte, visit packetVisitor) error {
	var response bytes.Buffer
	output := wire.NewWriter(&response)
	if err := b.connection.RunInternalCommand(ctx, payload, output); err != nil || !hasResponse(payload[0]) {
		return err
	}
	_ = output.Flush() // A bytes.Buffer accepts every write.
	reader := responseReader{reader: wire.NewReader(&response), capabilities: b.capabilities, changedVariables: map[string]string{}}
	return reader.readResponse(payload[0], visit)
}

func encodeCommand(command byte, text string) []byte { return append([]byte{command}, text...) }

func executeStatements(ctx context.Context, target backend, statements ...string) error {
	for _, statement := range statements {
		if err := target.exchange(ctx, encodeCommand(mysql.COM_QUERY, statement), discardPacket); err != nil {
			return err
		}
	}
	return nil
}

// queryRow evaluates expressions. Its LIMIT overrides sql_select_limit.
func queryRow(ctx context.Context, target backend, expressions ...string) ([][]byte, []columnType, error) {
	var result resultSet
	if err := target.exchange(ctx, encodeCommand(mysql.COM_QUERY, "SELECT "+strings.Join(expressions, ", ")+" LIMIT 1"), result.addPacket); err != nil {
		return nil, nil, err
	}
	if len(result.rows) != 1 || len(result.columns) != len(expressions) {
		return nil, nil, fmt.Errorf("a query returned %d rows of %d columns, expected one of %d", len(result.rows), len(result.columns), len(expressions))
	}
	return result.rows[0], result.columns, nil
}
