package migration

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/transload/transload/internal/base/poll"
)

// ApplyReceivedTransactions precedes a planned leader change. The stream's backlog is only in this leader's memory, and a successor
// cannot read it again from a source that is lost. It returns an error if such transactions remain.
func (m *Manager) ApplyReceivedTransactions(ctx context.Context) error {
	// The stream may need idleTime to read the next transaction from its socket.
	const probeTimeout, idleTime, applyTimeout = time.Second, 250 * time.Millisecond, 15 * time.Second
	c, startTime := m.controller.Load(), time.Now()
	if c == nil || c.ctx.Err() != nil {
		return nil
	}
	hasBacklog := func() bool { return c.streamProgress.IsApplying(c.machine.State().SourceGTIDSet()) }
	if !hasBacklog() || !m.Status().IsFollowing {
		return nil
	}
	probeContext, cancelProbe := context.WithTimeout(ctx, probeTimeout)
	defer cancelProbe()
	if m.ProbeSource(probeContext) == nil {
		return nil
	}
	defer c.streamProgress.BeginCutover()() // The leader change would end the table locks that this revokes.
	ctx, cancel := context.WithTimeoutCause(ctx, applyTimeout, fmt.Errorf("timeout of %s expired", applyTimeout))
	defer cancel()
	var err error
	for backlogTime := time.Now(); err == nil && time.Since(backlogTime) < idleTime; err = poll.Sleep(ctx, idleTime/10) {
		if c.lag.GetLastSampleTime().After(startTime) {
			return nil // The source is only slow.
		}
		if c.streamProgress.IsWaitingForSource() {
			err = errors.New("a statement needs a check on the source")
			break
		}
		if hasBacklog() {
			backlogTime = time.Now()
		}
	}
	if err != nil {
		return fmt.Errorf("the source does not respond, and only this leader has received its last transactions (%w); apply them with "+
			"`transload migrate promote`, or discard them with `transload migrate pause`", err)
	}
	return nil
}
