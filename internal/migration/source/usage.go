package source

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/transload/transload/internal/sql/lexer"
)

// usage is what this process has sent to one source and measured of it. It outlasts snapshots, and
// concurrent loads and verifications share it.
type usage struct {
	// sessionIDs has the decimal connection ID of each open Conn as a key.
	sessionIDs sync.Map
	// closedIDs has the connection ID of each Conn that was closed within maxSessionEndTime as a key.
	closedIDs  sync.Map
	queryCount atomic.Int64
	link       link
	digests    digestBudget
	throttle   *healthThrottle
}

func (u *usage) ownsSession(connectionID string) bool {
	_, isOwned := u.sessionIDs.Load(connectionID)
	return isOwned
}

// maxSessionEndTime allows for a busy server, which lists a closed session until its thread has run.
const maxSessionEndTime = 10 * time.Second

func (u *usage) removeSession(conn *Conn) {
	id := uint64(conn.ConnectionID())
	if u.sessionIDs.CompareAndDelete(fmt.Sprint(id), conn) {
		u.closedIDs.Store(id, nil)
		time.AfterFunc(maxSessionEndTime, func() { u.closedIDs.Delete(id) })
	}
}

// HasClosedSession reports whether this process has just closed the session with connectionID on the server of c.
func (c *Conn) HasClosedSession(connectionID uint64) bool {
	_, isClosed := c.usage.closedIDs.Load(connectionID)
	return isClosed
}

var usageByAddress sync.Map

func getUsage(config Config) *usage {
	stored, _ := usageByAddress.LoadOrStore(config.Address, &usage{throttle: newHealthThrottle()})
	return stored.(*usage)
}

// MinimumReportedWait exceeds the time limit of every ordinary query.
const MinimumReportedWait = 5 * time.Second

// DescribeLongestWait names the query of this process to which the server has sent nothing for longest, or returns "".
// Such a query has no timeout, because a repetition would wait for the same lock, or repeat the same work.
func DescribeLongestWait(config Config) (description string) {
	const maximumQueryLength = 2000
	longest := MinimumReportedWait
	getUsage(config).sessionIDs.Range(func(id, value any) bool {
		if conn := value.(*Conn); conn.isAwaitingBytes.Load() {
			if duration := time.Since(time.Unix(0, conn.lastReadTime.Load())); duration > longest {
				longest, description = duration, fmt.Sprintf("a reply from %s for %s, in its session %s: %s", config.Address, duration.Truncate(time.Second), id,
					lexer.Redact(*conn.lastQuery.Load(), lexer.Mode{}, maximumQueryLength))
			}
		}
		return true
	})
	return description
}
