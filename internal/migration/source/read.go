package source

import (
	"context"
	"crypto/rand"
	"fmt"
	"math"
	"time"

	"github.com/go-mysql-org/go-mysql/mysql"

	"github.com/transload/transload/internal/catalog"
)

// queryTimeLimit bounds the metadata lock of a query that sends nothing, and so does not notice that its client has died.
const queryTimeLimit = 1500 * time.Millisecond

// TimeLimitHint is the optimizer hint of ReadQuery.HasTimeLimit.
var TimeLimitHint = fmt.Sprintf("MAX_EXECUTION_TIME(%d)", queryTimeLimit.Milliseconds())

// reportedBytesStep is the amount of rows after which a read reports to the throttle.
const reportedBytesStep = 64 << 10

// IgnoreSecondaryIndexes follows a table's name in a scan that one of them could cover. InnoDB refuses an index that is newer than the snapshot.
const IgnoreSecondaryIndexes = " USE INDEX ()"

// ReadQuery is a SELECT from one table of a snapshot.
type ReadQuery struct {
	Table *catalog.Table
	// Hints are optimizer hints, and Text is what follows them.
	Hints, Text string
	// HasTimeLimit lets the query fail after 1.5 s with an error that IsQueryTimeout. Any other query starts
	// a guard session for its connection, which then needs no limit.
	HasTimeLimit bool
	// IsThrottled subjects the query to the limit that MonitorHealth sets.
	IsThrottled bool
	// IsExplained returns the query's plan, in the traditional format, in place of its rows.
	IsExplained bool
	// SummarizedBytes is the size of the rows that the source reads for the result without sending them.
	SummarizedBytes int64
	// BeforeLargeRow, if set, is called before a row of more than 256 KiB is received. A size of mysql.MaxPayloadLen is a lower bound.
	BeforeLargeRow func(ctx context.Context, size int) error
	// AfterRow, if set, may delay the query. Its context ends when the query yields to DDL.
	AfterRow func(context.Context) error
}

// Read is conn.VisitRows for a query that must not harm the application: it obeys the throttle, yields to DDL, and does not
// outlive this process. It returns the time that the query took, without its wait for the throttle. visit and the functions of query
// run one at a time, but not all on the caller's goroutine.
func (s *Snapshot) Read(ctx context.Context, conn *Conn, query ReadQuery, visit func(cells [][]byte) error) (_ time.Duration, err error) {
	if s.lockedCopy.contains(query.Table) {
		return s.lockedCopy.read(ctx, query, visit)
	}
	if query.HasTimeLimit && !conn.isGuarded && !conn.profile.IgnoresOptimizerHints {
		query.Hints += " " + TimeLimitHint
	} else if err := s.startGuard(ctx, conn); err != nil {
		return 0, fmt.Errorf("start the guard session of a long read: %w", err)
	}
	if query.Hints != "" {
		query.Text = "/*+ " + query.Hints + " */ " + query.Text
	}
	var granted *permit
	if query.IsThrottled && s.hasHealthThrottle() {
		if granted, err = s.usage.throttle.acquirePermit(ctx, query.HasTimeLimit); err != nil {
			return 0, err
		}
	}
	ctx, stopYielding := s.YieldToDDL(ctx, conn, query.Table)
	defer stopYielding()
	defer conn.isReceivingRows.Store(false)
	startTime := time.Now()
	var byteCount int64
	rows := startReadAhead(ctx, func(cells [][]byte) error {
		for _, cell := range cells {
			byteCount += int64(len(cell))
		}
		if err := visit(cells); err != nil || query.AfterRow == nil {
			return err
		}
		return query.AfterRow(ctx)
	})
	err = conn.receiveRows(query, rows, granted)
	granted.release()
	if visitError := rows.finish(); visitError != nil {
		conn.Close()
		err = visitError
	}
	if err == nil {
		s.usage.link.addRead(query.Table.ID, timedRead{conn.isCompressed(), byteCount, time.Since(startTime)}, s.usage.throttle.getStatus() == nil)
	}
	if err == nil && conn.Profile().MayEndScansEarly {
		// A second row clears the end-of-range flag that the query may have left for the next user of its table handle.
		_, err = conn.Query(ctx, "SELECT 1 FROM "+query.Table.QualifiedName()+IgnoreSecondaryIndexes+" LIMIT 2")
	}
	return time.Since(startTime), err
}

// ConnectOutside opens a session that reads the latest rows of the snapshot's server.
func (s *Snapshot) ConnectOutside(ctx context.Context) (*Conn, error) { return Connect(ctx, s.config) }

// receiveRows runs query and adds its result to rows.
func (c *Conn) receiveRows(query ReadQuery, rows *readAhead, granted *permit) error {
	ctx := rows.ctx
	if query.BeforeLargeRow != nil {
		c.beforeLargePacket = func(size int) error {
			if err := rows.waitUntilVisited(); err != nil {
				return err
			}
			return query.BeforeLargeRow(ctx, size)
		}
		defer func() { c.beforeLargePacket = nil }()
	}
	unreportedBytes := query.SummarizedBytes
	defer func() { granted.addBytes(unreportedBytes) }()
	text := "SELECT " + query.Text
	if query.IsExplained {
		text = "EXPLAIN FORMAT=TRADITIONAL " + text
	}
	return c.VisitRows(ctx, text, func(cells [][]byte) error {
		if !c.isReceivingRows.Load() {
			c.isReceivingRows.Store(true)
		}
		if unreportedBytes += int64(len(c.rowPacket)); unreportedBytes >= reportedBytesStep {
			granted.addBytes(unreportedBytes)
			unreportedBytes = 0
			if err := granted.pauseIfDue(ctx); err != nil {
				return err
			}
		}
		return rows.addRow(c.rowPacket, cells)
	})
}

func (s *Snapshot) hasHealthThrottle() bool {
	return !s.config.IgnoresHealth && s.Connections[0].Profile().HasActivityStatistics
}

// MonitorHealth adapts the number of concurrent reads to the latency of the source's application, until ctx ends.
// It calls notify after each adjustment. It also adapts their compression to the link.
func (s *Snapshot) MonitorHealth(ctx context.Context, notify func()) {
	if s.Connections[0].compressedConnection != nil {
		go s.monitorLink(ctx)
	}
	if s.hasHealthThrottle() {
		// The limit keeps its value. A failure of the shared connection shows in ConfirmUnchanged.
		_ = s.usage.throttle.control(ctx, func(ctx context.Context, duration time.Duration) (activity, error) {
			notify()
			return s.measureActivity(ctx, duration)
		})
	}
}

// GetReadLimit returns the number of throttled reads that may run at once.
func (s *Snapshot) GetReadLimit() int {
	if !s.hasHealthThrottle() {
		return maximumReadLimit
	}
	return int(math.Ceil(s.usage.throttle.getLimit()))
}

// GetQueryDuration returns the time that a throttled read should take so that the throttle can pace it, or zero for any.
func (s *Snapshot) GetQueryDuration() (duration time.Duration) {
	if t := s.usage.throttle; s.hasHealthThrottle() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		duration = t.queryDuration
	}
	return duration
}

// startGuard makes the source kill conn as soon as the control connection closes. The watchdog cannot do that after this process
// has died, since its session ends at its first reply. So a guard session waits and kills in one statement.
func (s *Snapshot) startGuard(ctx context.Context, conn *Conn) error {
	if !conn.Profile().HasMetadataLocks || conn.isGuarded {
		return nil
	}
	guard, err := Connect(ctx, s.config)
	switch GetErrorNumber(err) {
	case mysql.ER_CON_COUNT_ERROR, mysql.ER_TOO_MANY_USER_CONNECTIONS, mysql.ER_USER_LIMIT_REACHED:
		return nil
	}
	if err != nil {
		return err
	}
	go func() {
		<-s.watcher.done
		guard.Close()
	}()
	lockName := "'transload:" + rand.Text() + "'"
	// Success also proves that the source has not restarted, and so has not reused the connection ID.
	err = s.watcher.useControl(func(control *Conn) error {
		return control.Execute(context.WithoutCancel(ctx), "DO GET_LOCK("+lockName+", 0)")
	})
	if err != nil {
		return err
	}
	conn.isGuarded = true
	return guard.sendQuery(fmt.Sprintf("KILL %d + 0 * ISNULL(GET_LOCK(%s, %s))", conn.ConnectionID(), lockName, conn.profile.UnlimitedLockTimeout))
}
