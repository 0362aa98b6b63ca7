package fence

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/sql/lexer"
)

// super_read_only waits for every running write, and all new writes wait behind it, for the session's lock_wait_timeout of 1 s.
// A cutover therefore waits for long writes without a lock first. See journal/long-writes-and-locked-instruments.md.

const (
	longWritePollInterval = 50 * time.Millisecond
	// A write that was seen for less than minObservedDuration has only crossed a tick of the process list's clock.
	minObservedDuration = 500 * time.Millisecond
	// The fence is tried from predictionLead before the predicted end of a write until predictionSlack after it.
	predictionLead, predictionSlack = 600 * time.Millisecond, 250 * time.Millisecond
	maxReportedStatementLength      = 200

	// globalLockHoldersQuery has the columns of source.RunningStatement. The fence waits for exactly these sessions.
	globalLockHoldersQuery = `SELECT DISTINCT PROCESSLIST_ID, PROCESSLIST_TIME, LEFT(PROCESSLIST_INFO, 1000) FROM performance_schema.metadata_locks
JOIN performance_schema.threads ON THREAD_ID = OWNER_THREAD_ID
WHERE OBJECT_TYPE = 'GLOBAL' AND LOCK_TYPE = 'INTENTION_EXCLUSIVE' AND LOCK_STATUS = 'GRANTED' AND CONNECTION_TYPE IS NOT NULL`
)

// WaitForPresentLongWrites returns once the writes that are minAge old at the call have ended. It precedes the attempt, during which events
// and proxied clients wait.
func WaitForPresentLongWrites(ctx context.Context, conn *source.Conn, minAge time.Duration) error {
	// A write's seconds fall only when the next one begins.
	var awaitedSeconds map[uint64]int
	return waitForWrites(ctx, func() (*source.RunningStatement, error) {
		writes, err := listGlobalLockHolders(ctx, conn)
		writes = slices.DeleteFunc(writes, func(write source.RunningStatement) bool {
			seconds, isAwaited := awaitedSeconds[write.ConnectionID]
			return write.Seconds < max(int(minAge.Seconds()), seconds) || awaitedSeconds != nil && !isAwaited
		})
		awaitedSeconds = map[uint64]int{}
		for _, write := range writes {
			awaitedSeconds[write.ConnectionID] = write.Seconds
		}
		if err != nil {
			return nil, err
		}
		return selectBlocker(ctx, conn, writes)
	})
}

// LongWriteWaiter follows each failed try of one attempt to fence the source. The zero value is ready.
type LongWriteWaiter struct{ writers map[uint64]longWriter }

// longWriter is a session whose present or previous write is long.
type longWriter struct {
	// startTime is that of the present write, and observationTime when it was first seen.
	startTime, observationTime time.Time
	// seconds is its last reported age. hasEnded means that the last poll has not shown it.
	seconds  int
	hasEnded bool
	// previousDuration is zero until a long write has ended.
	previousDuration time.Duration
}

// WaitForFenceChance returns once no long write runs, or each is about to end. A batch job may leave no gap between its statements, so
// the duration of one predicts that of the next.
func (w *LongWriteWaiter) WaitForFenceChance(ctx context.Context, conn *source.Conn) error {
	return waitForWrites(ctx, func() (*source.RunningStatement, error) {
		writes, err := listGlobalLockHolders(ctx, conn)
		// The text may belong to a write of a temporary table, which delays no fence. So it counts only after a failure.
		if err == nil && len(writes) == 0 && conn.Profile().HidesMetadataLocks {
			writes, err = conn.ListRunningWrites(ctx)
		}
		if err != nil {
			return nil, err
		}
		return selectBlocker(ctx, conn, w.selectLongWrites(writes, time.Now()))
	})
}

// selectLongWrites records one poll, and returns the writes that would probably outlast a try.
func (w *LongWriteWaiter) selectLongWrites(writes []source.RunningStatement, now time.Time) (selected []source.RunningStatement) {
	previous := w.writers
	w.writers = map[uint64]longWriter{}
	for _, write := range writes {
		writer, isKnown := previous[write.ConnectionID]
		delete(previous, write.ConnectionID)
		if isKnown && !writer.hasEnded && write.Seconds < writer.seconds {
			isKnown = writer.endWrite(now)
		}
		if !isKnown {
			writer = longWriter{hasEnded: true}
		}
		if writer.hasEnded {
			writer.startTime, writer.observationTime, writer.hasEnded = now.Add(-time.Duration(write.Seconds)*time.Second), now, false
		}
		// A session whose writes stay below a second has gone on to short ones.
		age := now.Sub(writer.startTime)
		if writer.seconds = write.Seconds; write.Seconds == 0 && (!isKnown || age > time.Second+longWritePollInterval) {
			continue
		}
		w.writers[write.ConnectionID] = writer
		if remaining := writer.previousDuration - age; writer.previousDuration == 0 || remaining > predictionLead || remaining < -predictionSlack {
			selected = append(selected, write)
		}
	}
	for id, writer := range previous {
		if writer.hasEnded || writer.endWrite(now) {
			w.writers[id] = writer
		}
	}
	return selected
}

// endWrite reports whether the write was long.
func (w *longWriter) endWrite(now time.Time) bool {
	w.previousDuration, w.hasEnded = now.Sub(w.startTime), true
	return now.Sub(w.observationTime) >= minObservedDuration
}

// waitForWrites returns once findBlocker returns nil. If ctx ends first, the error names the last blocker.
func waitForWrites(ctx context.Context, findBlocker func() (*source.RunningStatement, error)) error {
	var last *source.RunningStatement
	for {
		blocker, err := findBlocker()
		if last != nil && ctx.Err() != nil {
			return fmt.Errorf("%w: connection %d of the source has been writing or holding a write lock for %d s, and the fence would stall all writes behind it; "+
				"wait for it or end it: %s", context.Cause(ctx), last.ConnectionID, last.Seconds, lexer.Redact(last.Text, lexer.Mode{}, maxReportedStatementLength))
		}
		if last = blocker; blocker == nil {
			return err
		}
		_ = poll.Sleep(ctx, longWritePollInterval) // The next round reports the end of ctx.
	}
}

// selectBlocker returns the first of writes that waits for no row lock, or nil. The fence interrupts the others.
func selectBlocker(ctx context.Context, conn *source.Conn, writes []source.RunningStatement) (*source.RunningStatement, error) {
	if len(writes) == 0 {
		return nil, nil
	}
	rows, err := queryRowLockWaiters(ctx, conn, "")
	if source.IsRejection(err) {
		return nil, nil // The fence decides.
	}
	for _, write := range writes {
		if err == nil && !slices.ContainsFunc(rows, func(row []string) bool { return row[0] == strconv.FormatUint(write.ConnectionID, 10) }) {
			return &write, nil
		}
	}
	return nil, err
}

// listGlobalLockHolders returns nothing if the source does not show them.
func listGlobalLockHolders(ctx context.Context, conn *source.Conn) ([]source.RunningStatement, error) {
	if !conn.Profile().HasActivityStatistics || conn.Profile().LacksPerformanceSchema {
		return nil, nil
	}
	rows, err := conn.Query(ctx, globalLockHoldersQuery)
	if source.IsRejection(err) {
		return nil, nil
	}
	holders := make([]source.RunningStatement, len(rows))
	for index, row := range rows {
		holders[index] = source.ParseRunningStatement(row[0], row[1], row[2])
	}
	return holders, err
}
