package unlogged

import (
	"context"
	"strings"
	"sync"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration/source"
)

const (
	// MinLockedTableCount is the number of tables below which reading the counters of all cached ones takes under about 50 ms.
	MinLockedTableCount = 1000
	lockPollInterval    = 200 * time.Millisecond

	// The server ends the session of a leader that is paused or cut off after wait_timeout.
	lockSessionSetup = "SET SESSION lock_wait_timeout = 1, wait_timeout = 2"
	lockStatement    = "LOCK TABLES performance_schema.setup_instruments READ, performance_schema.setup_consumers READ, " +
		"performance_schema.setup_objects READ, performance_schema.setup_actors READ, performance_schema.threads READ"
)

// instrumentLock keeps other sessions from switching off what counts the writes to tables, so an equal count proves that there was none.
// It gives way to any statement that waits for it. It is safe for concurrent use. See journal/long-writes-and-locked-instruments.md.
type instrumentLock struct {
	// mutex serializes the queries of conn, which is nil once the lock is lost.
	mutex sync.Mutex
	conn  *source.Conn
}

// LockInstruments lets Update skip the tables without a counted write, until ctx ends. It has no effect if the source refuses the lock.
func (c *Counters) LockInstruments(ctx context.Context, config source.Config) {
	conn, err := source.Connect(ctx, config)
	if err != nil {
		return
	}
	if !conn.Profile().HasActivityStatistics || conn.Profile().LacksPerformanceSchema || conn.Execute(ctx, lockSessionSetup, lockStatement) != nil {
		conn.Close()
		return
	}
	lock := &instrumentLock{conn: conn}
	c.lock = lock
	go func() {
		for lock.keepIf(func() bool { return ctx.Err() == nil && !hasWaiter(ctx, conn) }) {
			_ = poll.Sleep(ctx, lockPollInterval)
		}
	}()
}

// hasWaiter also returns true after an error.
func hasWaiter(ctx context.Context, conn *source.Conn) bool {
	statements, err := conn.ListLockWaitingStatements(ctx)
	for _, statement := range statements {
		if text := strings.ToLower(statement); strings.Contains(text, "setup_") || strings.Contains(text, "threads") || strings.Contains(text, "flush") {
			return true
		}
	}
	return err != nil
}

// keepIf releases the lock unless isKept, which may use conn, returns true.
func (l *instrumentLock) keepIf(isKept func() bool) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.conn != nil && !isKept() {
		l.conn.Close()
		l.conn = nil
	}
	return l.conn != nil
}

// isHeld reports whether l, which may be nil, has been held since it was taken.
func (l *instrumentLock) isHeld(ctx context.Context) bool {
	return l != nil && l.keepIf(func() bool { return l.conn.Execute(ctx, "DO 0") == nil })
}
