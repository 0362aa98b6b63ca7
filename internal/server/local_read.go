package server

import (
	"context"
	"time"
)

// A session with local reads runs its transactions and procedures on the leader, whose state may be newer than this node's.
// Its later reads must not be older, so this node catches up first.

// catchUpTimeout bounds the delay of a response on a follower that lags.
const catchUpTimeout = 100 * time.Millisecond

// recordLeaderRead follows each response of the leader. Catching up before the client has it keeps local reads available in a later
// partition, and in order for the other connections of a pool. An open transaction is not delayed, since it may hold locks.
func (c *connection) recordLeaderRead(ctx context.Context, reply *response) {
	if c.session.engine.ReadsLocally() && (c.encoder.Started || len(reply.state) > 0) {
		c.isAheadOfNode = true
	}
	if c.isAheadOfNode && !reply.inTransaction {
		ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
		defer cancel()
		c.isAheadOfNode = c.server.config.Cluster.ReadIndex(ctx) != nil
	}
}

// catchUpWithSession precedes each statement.
func (c *connection) catchUpWithSession(ctx context.Context, parsed *statement) error {
	if !c.isAheadOfNode || parsed.engine == nil || c.inTransaction() || c.isPinnedToLeader() || c.session.needsLeader(parsed) {
		return nil
	}
	err := c.server.config.Cluster.ReadIndex(ctx)
	c.isAheadOfNode = err != nil
	return err
}

// announceAccountChange precedes the acknowledgement of an account statement, which the leader has applied.
func (s *Server) announceAccountChange() {
	s.reportUsage(usageReport{Kind: usageAccountChange, Index: s.config.Pipeline.Machine().State().AppliedIndex})
}

func (s *Server) recordAccountChange(index uint64) {
	s.usage.mutex.Lock()
	defer s.usage.mutex.Unlock()
	s.usage.accountChangeIndex.Store(max(index, s.usage.accountChangeIndex.Load()))
}

func (s *Server) lacksAnnouncedAccountChange() bool {
	return s.usage.accountChangeIndex.Load() > s.config.Pipeline.Machine().State().AppliedIndex
}

// catchUpWithAccounts keeps a local read from using accounts that this node knows to be outdated.
func (c *connection) catchUpWithAccounts(ctx context.Context, parsed *statement) error {
	server := c.server
	if !c.session.engine.ReadsLocally() || !server.lacksAnnouncedAccountChange() ||
		c.session.isRoot() || parsed.engine == nil || parsed.getEffects().UsesOnlyVariables() || parsed.keyword.Is("COMMIT") || parsed.keyword.Is("ROLLBACK") {
		return nil
	}
	return server.config.Cluster.ReadIndex(ctx)
}
