package server

import (
	"maps"

	"github.com/transload/transload/internal/txn"
)

// closeStalledBlockers rolls back the transactions of a stalled follower's clients if others wait for their row or table locks.
// Those clients cannot finish, and their links would last until the multiplexer's timeout.
func (s *Server) closeStalledBlockers(processes []*process) {
	stalledIDs := map[uint64]bool{}
	for _, p := range processes {
		if p.forwarded != nil {
			stalledIDs[p.MemberID] = true
		}
	}
	maps.DeleteFunc(stalledIDs, func(id uint64, _ bool) bool { return !s.config.Cluster.IsStalled(id) })
	if len(stalledIDs) == 0 {
		return
	}
	waits, _ := s.config.Transactions.ListLockWaits() // It fails unless this node leads.
	stalledLinks := map[uint64]*link{}
	for _, p := range processes {
		if p.forwarded != nil && stalledIDs[p.MemberID] {
			stalledLinks[uint64(p.ConnectionID)] = p.forwarded.link
		}
	}
	for _, wait := range waits {
		// All writers of a table queue behind DDL that waits for a transaction.
		isHeldByTransaction := wait.Kind.IsDataLock() || wait.Kind == txn.LockKindTable && wait.Blocker.TransactionID != 0
		if blocker := stalledLinks[wait.Blocker.SessionID]; blocker != nil && isHeldByTransaction {
			// A stalled requester would be the next blocker, and so delay the queue by another watchInterval.
			if requester := stalledLinks[wait.Requester.SessionID]; requester != nil && wait.Kind.IsDataLock() && wait.HasLaterWaiter {
				requester.close()
			}
			blocker.close()
		}
	}
}
