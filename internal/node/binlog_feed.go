package node

import (
	"context"
	"errors"
	"fmt"

	"github.com/transload/transload/internal/base/diskspace"
	"github.com/transload/transload/internal/consensus"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// readAppliedEntries implements statemachine.LogReader. The state machine opens before the log does.
func (n *node) readAppliedEntries(ctx context.Context, firstIndex, lastIndex uint64) ([]logentry.Entry, error) {
	select {
	case <-n.consensusStarted:
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	entries, err := n.consensus.ReadAppliedEntries(firstIndex, lastIndex)
	if errors.Is(err, consensus.ErrEntriesLost) {
		err = fmt.Errorf("%w: %w", statemachine.ErrInputLost, err)
	}
	return entries, err
}

// waitForCurrentBinlog returns once this node's binlog has everything that was committed before the call.
func (n *node) waitForCurrentBinlog(ctx context.Context) error {
	if err := n.consensus.ReadIndex(ctx); err != nil {
		return err
	}
	return n.machine.WaitForObserver(ctx)
}

// getDiskStatus does not count the space as spare that the binlog has yet to take for applied transactions. It has both images of a row.
func (n *node) getDiskStatus() diskspace.Status {
	status := n.disk.GetStatus()
	status.SpareBytes = max(0, status.SpareBytes-2*n.machine.MeasureObserverBacklog())
	return status
}
