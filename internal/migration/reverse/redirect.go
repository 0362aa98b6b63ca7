package reverse

import (
	"context"
	"fmt"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/fence"
	"github.com/transload/transload/internal/migration/profile"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/mysql/sqlerror"
)

// The old source follows the leader. Each node has its own binlog, though, and the leader's may lack transactions that the
// source needs: after a snapshot installation, a purge for space, or a step of its clock. The source then follows the other
// nodes in turn, until it has passed that gap.

// reverseRedirectInterval bounds the rate of restarts of the channel, which never end if no node has the transactions.
const reverseRedirectInterval = 2 * time.Second

// stoppedChannelTimeout is the time for which an administrator can stop the channel, unless a rollback needs it.
const stoppedChannelTimeout = 30 * time.Second

// reverseSource is the choice of a node for the reverse stream. It belongs to the goroutine of the session.
type reverseSource struct {
	isOtherNode   bool
	nextIndex     int
	selectionTime time.Time
	// runningTime is the last time at which neither thread of the channel was stopped.
	runningTime      time.Time
	attemptedRepairs []tableRepair
	// attemptedSaves and completedSaves last until the end of the resync.
	attemptedSaves, completedSaves []saveAttempt
}

// selectReverseSource returns the SQL address that a source with executed should follow.
func (s *Stream) selectReverseSource(executed gtid.Set) string {
	config, choice := &s.config, &s.reverseSource
	address := config.SQLAddress
	if !executed.ContainsSet(config.PurgedGTIDSet()) {
		if others := config.ListPeerSQLAddresses(); len(others) > 0 {
			address = others[choice.nextIndex%len(others)]
			choice.nextIndex++
		}
	}
	choice.isOtherNode, choice.selectionTime, choice.runningTime = address != config.SQLAddress, time.Now(), time.Now()
	return address
}

// redirectReverseStream restarts the channel if it is missing, stopped or has failed at a lock, if its node has refused it, or if it should leave a node other than the leader.
func (s *Stream) redirectReverseStream(ctx context.Context, session fence.Session, current state.Record) error {
	channel := session.GetReverseChannel()
	if channel.Control == profile.ControlByOperator || time.Since(s.reverseSource.selectionTime) < reverseRedirectInterval {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, fence.StepTimeout)
	defer cancel()
	if isDue, err := s.isRedirectDue(ctx, channel); err != nil || !isDue {
		return err
	}
	return s.startChannel(ctx, session, current)
}

func (s *Stream) isRedirectDue(ctx context.Context, channel fence.Channel) (bool, error) {
	threads, err := channel.ReadState(ctx)
	isStopped := threads.IsReceiverStopped || !threads.IsApplying
	if !isStopped {
		s.reverseSource.runningTime = time.Now()
	}
	switch {
	case err != nil:
		return false, err
	case threads.ApplierError != "":
		return hasLockError(ctx, channel)
	case !threads.IsConfigured, isStopped && (s.rollbackWaiterCount.Load() > 0 || time.Since(s.reverseSource.runningTime) > stoppedChannelTimeout):
		return true, nil
	case !threads.IsReceiving:
		// A receiver that procedures have configured tries again only after a minute.
		return s.reverseSource.isOtherNode || threads.IsRejected() || channel.Control.IsManaged() && !threads.IsReceiverStopped, nil
	case !s.reverseSource.isOtherNode:
		return false, nil
	}
	executed, err := channel.Conn.ReadExecutedGTIDSet(ctx)
	return err == nil && executed.ContainsSet(s.config.PurgedGTIDSet()), err
}

func hasLockError(ctx context.Context, channel fence.Channel) (bool, error) {
	rows, err := channel.Conn.Query(ctx, fmt.Sprintf("SELECT 1 FROM performance_schema.replication_applier_status_by_worker WHERE CHANNEL_NAME = %s AND LAST_ERROR_NUMBER IN (%d, %d)",
		catalog.QuoteString(channel.Name), sqlerror.LockWaitTimeout, sqlerror.Deadlock))
	return len(rows) > 0, err
}
