package unstreamed

import (
	"slices"
	"sync"

	"github.com/transload/transload/internal/mysql/binlog"
)

// span is a part of one server's binlog that streams have read without a gap. A stream ends at a transaction without a GTID,
// so a span has none.
type span struct {
	binlog.Origin
	end binlog.Position
}

// coverage collects the spans that record.Position has not absorbed.
type coverage struct {
	mutex sync.Mutex
	spans []span
}

// addTransaction extends the spans with what the stream of transaction has read before it.
func (c *coverage) addTransaction(transaction *binlog.Transaction) {
	if transaction.Origin == nil {
		return
	}
	added := span{*transaction.Origin, binlog.Position{File: transaction.FileName, Offset: uint64(transaction.FileOffset)}}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := range slices.Backward(c.spans) {
		if known := &c.spans[index]; known.ServerID == added.ServerID && known.Start.Compare(added.Start) <= 0 && added.Start.Compare(known.end) <= 0 {
			if known.end.Compare(added.end) < 0 {
				known.end = added.end
			}
			return
		}
	}
	c.spans = append(c.spans, added)
}

// advance returns the end of the spans of serverID that follow start without a gap. gapEnd is the start of the next span, if there is one.
// It drops the other spans that cannot advance a later position.
func (c *coverage) advance(serverID uint32, start binlog.Position) (end, gapEnd binlog.Position) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.spans = slices.DeleteFunc(c.spans, func(known span) bool { return known.ServerID != serverID || known.end.Compare(start) < 0 })
	slices.SortFunc(c.spans, func(a, b span) int { return a.Start.Compare(b.Start) })
	end = start
	for _, known := range c.spans {
		if known.Start.Compare(end) > 0 {
			return end, known.Start
		} else if known.end.Compare(end) > 0 {
			end = known.end
		}
	}
	return end, binlog.Position{}
}

// reset drops all spans, which may describe files that the server has replaced.
func (c *coverage) reset() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.spans = nil
}
