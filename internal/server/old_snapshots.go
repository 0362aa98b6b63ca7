package server

import (
	"context"
	"time"

	"github.com/transload/transload/internal/store/commit"
)

// KillOldSnapshots closes the connections whose transaction began before startLimit and holds a snapshot on this node. It returns their IDs.
func (s *Server) KillOldSnapshots(ctx context.Context, startLimit time.Time) (connectionIDs []uint32) {
	for _, p := range s.processes.list() {
		if !p.hasSnapshotFromBefore(startLimit) {
			continue
		}
		if connectionIDs = append(connectionIDs, p.ConnectionID); p.client != nil {
			p.client.close()
		} else if p.cancelEvent != nil {
			p.cancelEvent(commit.ErrDiskFull)
		} else {
			s.killOnPeers(ctx, killRequest{ConnectionID: p.ConnectionID, AnyUser: true})
		}
	}
	return connectionIDs
}

// hasSnapshotFromBefore includes the view that a follower keeps for a transaction on the leader.
func (p *process) hasSnapshotFromBefore(startLimit time.Time) bool {
	if p.client != nil {
		if sharedTime := p.client.sharedSnapshotTime.Load(); sharedTime != nil && sharedTime.Before(startLimit) {
			return true
		}
	}
	locks := p.locks.Load()
	return locks != nil && locks.HasSnapshotFromBefore(startLimit)
}
