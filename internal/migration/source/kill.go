package source

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"

	"github.com/transload/transload/internal/mysql/sqlerror"
)

// killsPerRoundTrip keeps the unread responses within the socket buffers.
const killsPerRoundTrip = 1000

// KillSessions ends the sessions connectionIDs in order, with pipelined statements. It returns those that the account may not end.
func (c *Conn) KillSessions(ctx context.Context, connectionIDs []uint64) (deniedIDs []uint64, err error) {
	defer context.AfterFunc(ctx, c.Close)()
	for batch := range slices.Chunk(connectionIDs, killsPerRoundTrip) {
		for _, id := range batch {
			if err := c.sendQuery(fmt.Sprintf("KILL %d", id)); err != nil {
				return nil, cmp.Or(context.Cause(ctx), err)
			}
		}
		for _, id := range batch {
			_, err := c.readPacket()
			if number := GetErrorNumber(err); err != nil && number == 0 {
				return nil, cmp.Or(context.Cause(ctx), err)
			} else if err != nil && number != sqlerror.NoSuchThread {
				deniedIDs = append(deniedIDs, id)
			}
		}
	}
	return deniedIDs, nil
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
