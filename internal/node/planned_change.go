package node

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/transload/transload/internal/consensus"
	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/server"
	"github.com/transload/transload/internal/sql/schemachange"
)

// transferLeadership is refused while it would cut an event short, or lose transactions of a source.
func (n *node) transferLeadership(ctx context.Context, address string) error {
	transfer := func() error { return n.consensus.TransferLeadership(ctx, address) }
	leader, isKnown := n.consensus.Leader()
	if !isKnown || address != "" && (address == leader.SQLAddress || address == leader.PeerAddress) {
		return transfer()
	}
	if err := n.migration.ApplyReceivedTransactions(ctx); err != nil {
		return err
	}
	return n.sqlServer.Load().PauseMember(ctx, leader, server.PauseEvents, transfer)
}

// transferAfterEvents waits for events as transferLeadership does, but is not refused, because this node cannot do a leader's work.
func (n *node) transferAfterEvents(ctx context.Context, address string) error {
	ctx, resume := context.WithCancel(ctx)
	defer resume()
	if sqlServer := n.sqlServer.Load(); sqlServer != nil {
		if err := sqlServer.PauseLocalEvents(ctx); err != nil {
			n.Logger.Warn("handing leadership over during the run of an event", "error", err)
		}
	}
	return n.consensus.TransferLeadership(ctx, address)
}

// applyReceivedTransactions precedes a leader change that cannot be refused.
func (n *node) applyReceivedTransactions(ctx context.Context) {
	if err := n.migration.ApplyReceivedTransactions(ctx); err != nil {
		n.Logger.Warn("the leader change discards received transactions", "error", err)
	}
}

// prepareOptionalTransfer implements consensus.Config.PrepareOptionalTransfer.
func (n *node) prepareOptionalTransfer(ctx context.Context, successor consensus.Member) error {
	sqlServer := n.sqlServer.Load()
	switch {
	case sqlServer == nil:
		return errors.New("the node is starting")
	case len(schemachange.ListProgress(n.machine.State())) > 0:
		return errors.New("a schema change is in progress")
	}
	switchingPhases := []migration.Phase{migration.PhaseCuttingOver, migration.PhaseUnfencing, migration.PhaseRollingBack, migration.PhaseRestoringSource}
	if phase := n.migration.Status().Phase; slices.Contains(switchingPhases, phase) {
		return fmt.Errorf("the migration is in phase %s", phase)
	}
	if err := n.validateSourcePath(ctx, successor); err != nil {
		return err
	}
	if err := n.migration.ApplyReceivedTransactions(ctx); err != nil {
		return err
	}
	return sqlServer.PauseLocalEvents(ctx)
}

// removeMember first lets the member's clients finish their short transactions, because its links close with the removal.
func (n *node) removeMember(ctx context.Context, address string) error {
	remove := func() error { return n.consensus.RemoveMember(ctx, address) }
	for _, member := range n.consensus.Members() {
		if address != "" && (address == member.SQLAddress || address == member.PeerAddress) {
			if err := n.waitForBinlogHandover(ctx, member); err != nil {
				return err
			}
			return n.sqlServer.Load().PauseMember(ctx, member, server.PauseClients, remove)
		}
	}
	return remove()
}

// stopConsensus lets events and short transactions finish, and hands the leadership over.
func (n *node) stopConsensus(sqlServer *server.Server) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	if err := sqlServer.PauseLocalEvents(ctx); err != nil {
		n.Logger.Warn("stopping during the run of an event", "error", err)
	}
	_ = n.consensus.CloseAfter(sqlServer.DrainClients) // The caller reads the fault from Err.
}
