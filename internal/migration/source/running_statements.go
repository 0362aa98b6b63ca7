package source

import (
	"context"
	"strconv"

	"github.com/transload/transload/internal/sql/lexer"
)

// RunningStatement is a row of the source's process list.
type RunningStatement struct {
	ConnectionID uint64
	// Seconds counts the ticks of the source's clock since the start, so it is 1 after any fraction of a second.
	Seconds int
	Text    string
}

// ParseRunningStatement takes the columns of a process list, in which NULL stands for zero.
func ParseRunningStatement(connectionID, seconds, text string) RunningStatement {
	parsed := RunningStatement{Text: text}
	parsed.ConnectionID, _ = strconv.ParseUint(connectionID, 10, 64)
	parsed.Seconds, _ = strconv.Atoi(seconds)
	return parsed
}

// ListRunningWrites returns the running statements whose first token is that of a write.
func (c *Conn) ListRunningWrites(ctx context.Context) (writes []RunningStatement, err error) {
	rows, err := c.Query(ctx, "SHOW FULL PROCESSLIST")
	for _, row := range rows {
		cursor := lexer.NewCursor(row[statementColumn], lexer.Mode{})
		if cursor.IsAt("INSERT", "REPLACE", "UPDATE", "DELETE", "LOAD", "ALTER", "CREATE", "DROP", "RENAME", "TRUNCATE", "OPTIMIZE", "REPAIR") {
			writes = append(writes, ParseRunningStatement(row[idColumn], row[timeColumn], row[statementColumn]))
		}
	}
	return writes, err
}

// ListLockWaitingStatements returns the text of each statement that waits for a table's metadata lock or flush.
func (c *Conn) ListLockWaitingStatements(ctx context.Context) (statements []string, err error) {
	sessions, err := c.listSessions(ctx)
	for _, session := range sessions {
		if session.isWaitingForTable() {
			statements = append(statements, session.statement)
		}
	}
	return statements, err
}
