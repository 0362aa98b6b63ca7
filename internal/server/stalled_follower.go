package server

import "maps"

// closeStalledBlockers rolls back the transactions of a stalled follower's clients if others wait for their row locks. Those
// clients cannot finish, and their links would last until the multiplexer's timeout.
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
	blockerIDs := map[uint64]bool{}
	for _, wait := range waits {
		if wait.Kind.IsDataLock() {
			blockerIDs[wait.Blocker.SessionID] = true
		}
	}
	for _, p := range processes {
		if p.forwarded != nil && stalledIDs[p.MemberID] && blockerIDs[uint64(p.ConnectionID)] {
			p.forwarded.link.close()
		}
	}
}
