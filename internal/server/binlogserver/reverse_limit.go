package binlogserver

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/store/logentry"
)

// A leader cannot stop the applier of a managed source at a transaction. It limits what each node sends to ReverseUser instead.
// The limit is replicated state, so it binds every transaction that follows it in the log, whichever node the source follows.

// ReverseLimitRecordName has the number of the last transaction to send, and a value that distinguishes one limit from the next.
const ReverseLimitRecordName = "migration/reverse_limit"

// reverseLimitTimeout ends a wait for a limit whose leader has failed. The leader that sets a limit checks that it was kept.
const reverseLimitTimeout = 30 * time.Second

// ReverseStreamEnd refuses all later transactions, also on a connection that has outlasted its account.
var ReverseStreamEnd = logentry.RecordWrite{Name: ReverseLimitRecordName, Value: []byte("ended")}

// NewReverseLimit delays the transactions after lastNumber until the record changes. appliedIndex is that of the caller's state.
func NewReverseLimit(lastNumber, appliedIndex uint64) logentry.RecordWrite {
	return logentry.RecordWrite{Name: ReverseLimitRecordName, Value: fmt.Append(nil, lastNumber, appliedIndex)}
}

// waitForReverseLimit returns once the stream may send the transaction id.
func (s *stream) waitForReverseLimit(ctx context.Context, id gtid.GTID) error {
	if s.replica.GetUser() != ReverseUser {
		return nil
	}
	state, err := s.server.waitForState(id)
	for startTime := time.Now(); err == nil; state = s.server.getState() {
		limit := state.Record(ReverseLimitRecordName)
		if limit == nil || bytes.Equal(limit, s.expiredLimit) {
			return nil
		}
		var lastNumber uint64
		if _, err := fmt.Sscan(string(limit), &lastNumber); err != nil {
			return newFatalError("A rollback or `transload migrate finish` has ended the reverse stream. Remove this channel")
		} else if id.Number <= lastNumber {
			return nil
		} else if time.Since(startTime) > reverseLimitTimeout {
			s.expiredLimit = limit
		}
		if err = s.replica.Flush(); err == nil {
			err = poll.Sleep(ctx, 2*time.Millisecond)
		}
	}
	return err
}
