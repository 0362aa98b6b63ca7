package source

import (
	"context"
	"fmt"
	"slices"
	"strconv"

	"github.com/transload/transload/internal/mysql/sqlerror"
)

// KillSessions ends the sessions connectionIDs in order, with pipelined statements. It returns those that the account may not end.
func (c *Conn) KillSessions(ctx context.Context, connectionIDs []uint64) (deniedIDs []uint64, err error) {
	var statements []string
	for _, id := range connectionIDs {
		statements = append(statements, fmt.Sprintf("KILL %d", id))
	}
	results, err := c.QueryPipelined(ctx, statements)
	for index, result := range results {
		if result.Err != nil && GetErrorNumber(result.Err) != sqlerror.NoSuchThread {
			deniedIDs = append(deniedIDs, connectionIDs[index])
		}
	}
	return deniedIDs, err
}

// ListClientSessionIDs returns the connection IDs in the process list, without server threads, binlog readers and the sessions
// of this process. Sessions that wait for a named lock come first.
func (c *Conn) ListClientSessionIDs(ctx context.Context) ([]uint64, error) {
	const userColumn = 1
	rows, err := c.Query(ctx, "SHOW PROCESSLIST")
	var waiterIDs, otherIDs []uint64
	for _, row := range rows {
		// A running event has the command Connect.
		isClient := row[userColumn] != "system user" && !slices.Contains([]string{"Binlog Dump", "Binlog Dump GTID", "Connect", "Daemon", "Killed"}, row[commandColumn])
		id, err := strconv.ParseUint(row[idColumn], 10, 64)
		switch {
		case err != nil:
			return nil, fmt.Errorf("parse the source's process list: %w", err)
		case !isClient || c.usage.ownsSession(row[idColumn]):
		case row[stateColumn] == "User lock":
			waiterIDs = append(waiterIDs, id)
		default:
			otherIDs = append(otherIDs, id)
		}
	}
	return append(waiterIDs, otherIDs...), err
}
