package node

import (
	"context"

	"github.com/transload/transload/internal/server"
)

// transferLeadership is refused while it would cut an event short.
func (n *node) transferLeadership(ctx context.Context, address string) error {
	transfer := func() error { return n.consensus.TransferLeadership(ctx, address) }
	leader, isKnown := n.consensus.Leader()
	if !isKnown || address != "" && (address == leader.SQLAddress || address == leader.PeerAddress) {
		return transfer()
	}
	return n.sqlServer.Load().PauseMember(ctx, leader, server.PauseEvents, transfer)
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
