package txn

// resolveDeadlocks aborts waiters until no cycle passes through the new waiter. Only a new wait can
// close a cycle, so every deadlock is found when it forms. The caller holds the mutex.
func (t *lockTable) resolveDeadlocks(newest *waiter) {
	for t.waiting[newest.scope.session] == newest {
		search := cycleSearch{origin: newest.scope.session, waiting: t.waiting, remoteReaders: t.remoteReaders}
		if !search.visitWaiter(newest) {
			return
		}
		// As in InnoDB, the victim has changed the fewest rows, then holds the fewest locks.
		victim := newest
		for _, w := range search.path {
			difference := w.scope.changeCount.Load() - victim.scope.changeCount.Load()
			if difference < 0 || difference == 0 && len(w.scope.held)+w.scope.spilledCount < len(victim.scope.held)+victim.scope.spilledCount {
				victim = w
			}
		}
		if victim.canPassLock() {
			t.cancelWait(victim, errLockPassed)
			continue
		}
		reportDeadlock(search.path, victim)
		t.cancelWait(victim, ErrDeadlock)
	}
}

// cycleSearch is a depth-first search of the wait-for graph for a path back to origin.
type cycleSearch struct {
	origin        *Session
	waiting       map[*Session]*waiter
	remoteReaders map[uint64]*Session
	visited       map[*waiter]struct{}
	path          []*waiter
}

func (c *cycleSearch) visitWaiter(w *waiter) bool {
	c.path = append(c.path, w)
	for _, other := range w.readerWaits {
		if c.waiting[other.scope.session] == other && c.visitSession(other.scope.session) {
			return true
		}
	}
	conflicts, hasCompatibleHolder := w.mode.getConflicts(), false
	for _, h := range w.lock.holders {
		if h.scope.session == w.scope.session {
			continue
		}
		if h.modes&conflicts == 0 {
			hasCompatibleHolder = true
		} else if c.visitSession(h.scope.session) {
			return true
		}
	}
	// Earlier waiters lead only to the holders of the same lock. Skipping them when all holders
	// were visited keeps the search short on a row with thousands of waiters.
	if hasCompatibleHolder && !w.isUpgrade {
		for _, earlier := range w.lock.waiters {
			if earlier == w {
				break
			}
			if earlier.mode&conflicts != 0 && c.visitSession(earlier.scope.session) {
				return true
			}
		}
	}
	c.path = c.path[:len(c.path)-1]
	return false
}

func (c *cycleSearch) visitSession(session *Session) bool {
	if reader := c.remoteReaders[session.id]; reader != nil && c.waiting[session] == nil {
		session = reader
	}
	if session == c.origin {
		return true
	}
	w := c.waiting[session]
	if _, isVisited := c.visited[w]; isVisited || w == nil {
		return false
	}
	if c.visited == nil {
		c.visited = map[*waiter]struct{}{}
	}
	c.visited[w] = struct{}{}
	return c.visitWaiter(w)
}
