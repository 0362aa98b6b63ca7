package server

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/engine"
)

// slowLogQueueLength bounds the entries that wait for the disk. A statement drops its entry instead of waiting.
const slowLogQueueLength = 4096

// execution describes a statement that has ended.
type execution struct {
	statementOutcome
	client                         *identity
	database                       string
	endedAt                        time.Time
	duration                       time.Duration
	sentRowCount, affectedRowCount uint64
	cost                           engine.StatementCost
}

// takeCost returns the cost since the last call, here and on the leader.
func (s *session) takeCost() engine.StatementCost {
	cost := s.engine.TakeCost()
	cost.Add(s.remoteCost)
	s.remoteCost = engine.StatementCost{}
	return cost
}

// recordExecution adds a statement to the digest table and, if it was slow, to the logs.
func (c *connection) recordExecution(parsed *statement, finished *execution) {
	if parsed.keyword.Is(adminKeyword) { // Its request may hold secrets, and is not a literal.
		return
	}
	server := c.server
	if digestText := parsed.getDigestText(); digestText != "" {
		server.digests.recordExecution(digestText, finished).updateSample(parsed, finished)
	}
	if finished.duration < cmp.Or(c.session.engine.GetSlowQueryThreshold(), server.config.SlowQueryThreshold) {
		return
	}
	server.slowQueryCount.Add(1)
	if server.slowQueryLimiter.Allow() {
		server.config.Logger.Warn("slow statement", "duration", finished.duration, "connection_id", c.id, "user", finished.client.User,
			"database", finished.database, "forwarded", finished.forwarded, "error_number", finished.errorNumber, "statement", redact(parsed.text, parsed.mode))
	}
	if server.config.SlowQueryLog != nil {
		select {
		case server.slowLogQueue <- formatSlowLogEntry(finished, redact(parsed.text, parsed.mode)):
		default:
			server.droppedSlowLogCount.Add(1)
		}
	}
}

// lineBreakReplacer keeps a name from starting a line of the slow log.
var lineBreakReplacer = strings.NewReplacer("\n", " ", "\r", " ")

func formatSlowLogEntry(finished *execution, redactedText string) []byte {
	client := finished.client
	entry := fmt.Appendf(nil, "# Time: %s\n# User@Host: %[2]s[%[2]s] @  [%s]  Id: %d\n"+
		"# Query_time: %.6f  Lock_time: %.6f  Rows_sent: %d  Rows_examined: %d  Rows_affected: %d  Errno: %d\n",
		finished.endedAt.UTC().Format("2006-01-02T15:04:05.000000Z"), lineBreakReplacer.Replace(client.User), client.Host, client.ConnectionID,
		finished.duration.Seconds(), finished.cost.LockWaitDuration.Seconds(), finished.sentRowCount, finished.cost.ExaminedRowCount,
		finished.affectedRowCount, finished.errorNumber)
	if finished.database != "" {
		entry = fmt.Appendf(entry, "use %s;\n", lineBreakReplacer.Replace(catalog.QuoteIdentifier(finished.database)))
	}
	return fmt.Appendf(entry, "SET timestamp=%d;\n%s;\n", finished.endedAt.Add(-finished.duration).Unix(),
		lineBreakReplacer.Replace(strings.TrimRight(redactedText, "; ")))
}

// writeSlowLog copies the queue to Config.SlowQueryLog until the server closes and the queue is empty.
func (s *Server) writeSlowLog() {
	warnings := rate.Sometimes{Interval: time.Minute}
	for s.ctx.Err() == nil || len(s.slowLogQueue) > 0 {
		select {
		case <-s.ctx.Done():
		case entry := <-s.slowLogQueue:
			_, err := s.config.SlowQueryLog.Write(entry)
			if err != nil {
				s.droppedSlowLogCount.Add(1)
			}
			if s.droppedSlowLogCount.Load() > 0 {
				warnings.Do(func() {
					s.config.Logger.Warn("slow query log entries were dropped", "count", s.droppedSlowLogCount.Swap(0), "write_error", err)
				})
			}
		}
	}
}
