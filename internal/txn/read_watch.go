package txn

import (
	"maps"
	"slices"
	"time"
)

// DDL must know under its locks that no node has a reader, and a poll under those locks would block the table for the round trip to the
// slowest node. It therefore marks the nodes before it takes the locks. While its readWatch is registered, the leader's grants let no
// node clear a mark, so a node that had no reader can get one only through a grant. Only such nodes are polled again.

// idleAnswerLifetime bounds the use of an answer, because a node forgets its marks when it restarts.
const idleAnswerLifetime = 2 * time.Second

// readWatch tracks the nodes without a reader of names. The mutex of table protects its other fields.
type readWatch struct {
	table *lockTable
	names []TableLock
	// idleAnswerTimes has, by member ID, the time of an answer without readers that no grant has followed.
	idleAnswerTimes map[uint64]time.Time
	// pendingPolls has the IDs of the members with a running poll that no grant has followed.
	pendingPolls map[uint64]bool
}

func (t *lockTable) registerReadWatch() (watch *readWatch, unregister func()) {
	watch = &readWatch{table: t, idleAnswerTimes: map[uint64]time.Time{}, pendingPolls: map[uint64]bool{}}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.readWatches = append(t.readWatches, watch)
	return watch, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.readWatches = slices.DeleteFunc(t.readWatches, func(other *readWatch) bool { return other == watch })
	}
}

// recordGrant must be called both when request is granted and before its keys are released, since the reader adds its lock in between.
// It reports whether DDL watches one of the names.
func (t *lockTable) recordGrant(request ReadLockRequest) (isWatched bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, watch := range t.readWatches {
		if !slices.ContainsFunc(request.Names, func(name TableLock) bool { return slices.Contains(watch.names, name) }) {
			continue
		}
		isWatched = true
		isRequester := func(memberID uint64) bool {
			return !request.isLocal && (request.MemberID == 0 || memberID == request.MemberID)
		}
		maps.DeleteFunc(watch.idleAnswerTimes, func(memberID uint64, _ time.Time) bool { return isRequester(memberID) })
		maps.DeleteFunc(watch.pendingPolls, func(memberID uint64, _ bool) bool { return isRequester(memberID) })
	}
	return isWatched
}

// PollMember returns the result of poll, which sends q to another node, unless that node is known to have no reader. An error counts as no reader.
func (q ReaderQuery) PollMember(memberID uint64, poll func() ([]Reader, error)) []Reader {
	if q.watch != nil && !q.watch.beginPoll(memberID, q.Names) {
		return nil
	}
	readers, err := poll()
	if q.watch != nil {
		q.watch.endPoll(memberID, err == nil && len(readers) == 0)
	}
	return readers
}

func (w *readWatch) beginPoll(memberID uint64, names []TableLock) (isNeeded bool) {
	w.table.mutex.Lock()
	defer w.table.mutex.Unlock()
	if !slices.Equal(w.names, names) {
		w.names = slices.Clone(names)
		clear(w.idleAnswerTimes)
	}
	if time.Since(w.idleAnswerTimes[memberID]) < idleAnswerLifetime {
		return false
	}
	w.pendingPolls[memberID] = true
	return true
}

func (w *readWatch) endPoll(memberID uint64, isIdle bool) {
	w.table.mutex.Lock()
	defer w.table.mutex.Unlock()
	if isIdle && w.pendingPolls[memberID] {
		w.idleAnswerTimes[memberID] = time.Now()
	}
	delete(w.pendingPolls, memberID)
}
