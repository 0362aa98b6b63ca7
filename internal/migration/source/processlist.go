package source

import (
	"context"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/poll"
)

type runningStatement struct {
	connectionID, state, text string
	seconds                   int
}

func (c *Conn) listRunningStatements(ctx context.Context) ([]runningStatement, error) {
	const idColumn, userColumn, commandColumn, timeColumn, stateColumn, textColumn = 0, 1, 4, 5, 6, 7
	// information_schema.PROCESSLIST fails while any statement has a character beyond U+FFFF.
	rows, err := c.Query(ctx, "SHOW FULL PROCESSLIST")
	var statements []runningStatement
	for _, row := range rows {
		if row[commandColumn] != "Query" && row[commandColumn] != "Execute" {
			continue
		}
		statement := runningStatement{connectionID: row[idColumn], state: row[stateColumn], text: row[textColumn]}
		// A replica's applier shows the age of its event as its time.
		if row[userColumn] != "system user" {
			statement.seconds, _ = strconv.Atoi(row[timeColumn])
		}
		statements = append(statements, statement)
	}
	return statements, err
}

var exclusiveStatementPattern = regexp.MustCompile(`(?is)^(?:\s|/\*.*?\*/)*(?:ALTER|CREATE|DROP|LOCK|OPTIMIZE|RENAME|REPAIR|TRUNCATE)\b`)

// YieldToDDL returns a context for one read of table. It is cancelled with a transient error if DDL
// waits for the read's metadata lock, because the application's statements queue behind that DDL.
func (s *Snapshot) YieldToDDL(ctx context.Context, table *catalog.Table) (context.Context, context.CancelFunc) {
	const checkInterval = 2 * time.Second
	readContext, cancel := context.WithCancelCause(ctx)
	w := s.watcher
	go func() {
		for !w.control.IsTransload() && poll.Sleep(readContext, checkInterval) == nil {
			w.controlMutex.Lock()
			// The end of readContext must not close the shared connection. Its failure shows in ConfirmUnchanged.
			statements, _ := w.control.listRunningStatements(context.WithoutCancel(ctx))
			w.controlMutex.Unlock()
			namePattern := regexp.MustCompile(`(?i)(?:^|\W)` + regexp.QuoteMeta(strings.ReplaceAll(table.Name, "`", "``")) + `(?:\W|$)`)
			for _, statement := range statements {
				if statement.state == "Waiting for table metadata lock" && exclusiveStatementPattern.MatchString(statement.text) && namePattern.MatchString(statement.text) {
					cancel(fmt.Errorf("connection %s waits to lock table %s: %w", statement.connectionID, table.QualifiedName(), ErrDefinitionChanged))
				}
			}
		}
	}()
	return readContext, func() { cancel(nil) }
}
