package source

import (
	"context"
	"fmt"
	"maps"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/catalog"
)

const (
	// YieldDelay is how long a read may run before it yields to waiting DDL. The sum of this and the
	// watchdog's lease is the longest that the read's metadata lock can block the application.
	YieldDelay         = 600 * time.Millisecond
	yieldCheckInterval = 200 * time.Millisecond

	// stateIdle is the state that listSessions gives a session without a statement.
	stateIdle             = "Sleep"
	stateMetadataLockWait = "Waiting for table metadata lock"
	stateFlushWait        = "Waiting for table flush"
)

// The columns of SHOW PROCESSLIST.
const idColumn, commandColumn, timeColumn, stateColumn, statementColumn = 0, 4, 5, 6, 7

// sessionActivity is what a session of the source is doing.
type sessionActivity struct{ state, statement string }

func (a sessionActivity) isWaitingForTable() bool {
	return a.state == stateMetadataLockWait || a.state == stateFlushWait
}

// listSessions returns the source's sessions by connection ID.
func (c *Conn) listSessions(ctx context.Context) (map[uint32]sessionActivity, error) {
	// information_schema.PROCESSLIST fails while any statement has a character beyond U+FFFF.
	rows, err := c.Query(ctx, "SHOW FULL PROCESSLIST")
	sessions := make(map[uint32]sessionActivity, len(rows))
	for _, row := range rows {
		connectionID, err := strconv.ParseUint(row[idColumn], 10, 32)
		if err != nil {
			return nil, fmt.Errorf("parse the source's process list: %w", err)
		}
		if row[commandColumn] == stateIdle && row[stateColumn] == "" {
			row[stateColumn] = stateIdle
		}
		sessions[uint32(connectionID)] = sessionActivity{row[stateColumn], row[statementColumn]}
	}
	return sessions, err
}

// lockWaiterCache lets concurrent reads share one process list. It is used under the watcher's controlMutex.
type lockWaiterCache struct {
	waiters  map[uint32]sessionActivity
	readTime time.Time
}

// listLockWaiters returns the sessions outside the snapshot that wait for a table's metadata lock or flush.
func (s *Snapshot) listLockWaiters(ctx context.Context, control *Conn) (map[uint32]sessionActivity, error) {
	if time.Since(s.lockWaiters.readTime) >= yieldCheckInterval {
		waiters, err := control.listSessions(ctx)
		if err != nil {
			return nil, err
		}
		maps.DeleteFunc(waiters, func(_ uint32, session sessionActivity) bool { return !session.isWaitingForTable() })
		for _, conn := range s.readers {
			delete(waiters, conn.ConnectionID())
		}
		s.lockWaiters = lockWaiterCache{waiters, time.Now()}
	}
	return s.lockWaiters.waiters, nil
}

// compileLockerPattern matches the statements that name table, and DDL on its database or on a table that a foreign key relates to it.
func (s *Snapshot) compileLockerPattern(table *catalog.Table) *regexp.Regexp {
	formatName := func(name string) string {
		return `(?:^|\W)` + regexp.QuoteMeta(strings.ReplaceAll(name, "`", "``")) + `(?:\W|$)`
	}
	related := []string{"(?:DATABASE|SCHEMA).*" + formatName(table.Database)}
	for _, foreignKey := range table.ForeignKeys {
		related = append(related, formatName(foreignKey.ReferencedTable))
	}
	s.watcher.mutex.Lock()
	defer s.watcher.mutex.Unlock()
	if definitions := s.watcher.history.definitions; definitions != nil {
		for _, reference := range definitions.ReferencingForeignKeys(table) {
			related = append(related, formatName(reference.Child.Name))
		}
	}
	return regexp.MustCompile("(?is)" + formatName(table.Name) + `|\b(?:ALTER|CREATE|DROP|RENAME|TRUNCATE|OPTIMIZE|LOCK)\b.*(?:` + strings.Join(related, "|") + ")")
}

// YieldToDDL returns a context for one read of table on conn. It is cancelled with a transient error if
// a statement may be waiting for the read. That is DDL or a flush, or a statement that is queued behind one.
func (s *Snapshot) YieldToDDL(ctx context.Context, conn *Conn, table *catalog.Table) (context.Context, context.CancelFunc) {
	readContext, cancel := context.WithCancelCause(ctx)
	// The end of ctx must not close the shared connection.
	controlContext := context.WithoutCancel(ctx)
	yieldIfAwaited := func(control *Conn) error {
		waiters, err := s.listLockWaiters(controlContext, control)
		if len(waiters) == 0 {
			return err
		}
		// The Performance Schema may be off or unreadable, and then only the statements show what is awaited.
		requests, _ := control.Query(controlContext, "SELECT 1 FROM performance_schema.metadata_locks WHERE LOCK_STATUS = 'PENDING' AND OBJECT_TYPE = 'TABLE' "+
			"AND LOCK_TYPE IN ('EXCLUSIVE', 'SHARED_NO_READ_WRITE') AND OBJECT_SCHEMA = "+catalog.QuoteString(table.Database)+" AND OBJECT_NAME = "+catalog.QuoteString(table.Name))
		namePattern := s.compileLockerPattern(table)
		for connectionID, waiter := range waiters {
			if len(requests) == 0 && waiter.state != stateFlushWait && !namePattern.MatchString(waiter.statement) {
				continue
			}
			cancel(fmt.Errorf("connection %d waits to lock table %s: %w", connectionID, table.QualifiedName(), ErrDefinitionChanged))
			if IsCausedByDDL(context.Cause(readContext)) {
				// The source notices a closed connection only when the query sends rows.
				return control.Execute(controlContext, fmt.Sprintf("KILL %d", conn.ConnectionID()))
			}
		}
		return err
	}
	go func() {
		for delay := YieldDelay; conn.Profile().HasMetadataLocks && poll.Sleep(readContext, delay) == nil; delay = yieldCheckInterval {
			// A failure of the shared connection shows in ConfirmUnchanged.
			_ = s.watcher.useControl(yieldIfAwaited)
		}
	}()
	return readContext, func() { cancel(nil) }
}
