package txn

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/transload/transload/internal/base/admission"
	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
)

// This file is the leader's part of the locks that read_lock.go describes. LOCK TABLES ... WRITE also takes the read key of each table.
// DDL takes it only at its end; see reader_exclusion.go.

const (
	// writeMarkInterval is the period at which LOCK TABLES renews its marks, also on the nodes that have missed them.
	writeMarkInterval     = time.Second
	maxReaderPollInterval = 50 * time.Millisecond
	// readerRoundCount bounds how often DDL waits for the current readers before it excludes writers for its work on rows, because new ones may never cease.
	readerRoundCount = 2
	// readChangeCount makes a read the victim of any deadlock, since it may be able to pass the lock.
	readChangeCount = -1
)

// ReadLockRequest asks for the read keys of Names. A Timeout of 0 gives ErrLockNotAvailable instead of a wait.
type ReadLockRequest struct {
	SessionID uint64
	Names     []TableLock
	Timeout   time.Duration
	// MemberID is that of the reader's node. It is 0 from a release without it.
	MemberID uint64
	// isLocal is true if the reader is on the node that serves the request.
	isLocal bool
}

// ReadGrant excludes LOCK TABLES ... WRITE until Release.
type ReadGrant struct {
	Release func()
	// IsUnlocked is false if the read has passed a LOCK TABLES that still waits for the reader's transaction, or if DDL is about to commit.
	IsUnlocked bool
}

func (l TableLock) getReadKey() []byte { return append(l.getKey(), 0, 0) }

// getQueuedDDLKey returns the key with which DDL blocks reads if another statement holds the read key.
func (l TableLock) getQueuedDDLKey() []byte { return append(l.getReadKey(), 0) }

// AcquireReadLocks serves a session of another node.
func (m *Manager) AcquireReadLocks(ctx context.Context, request ReadLockRequest) (ReadGrant, error) {
	table, err := m.getLockTable()
	if err != nil {
		return ReadGrant{}, err
	}
	session := m.NewSession(request.SessionID)
	request.isLocal = false
	defer table.registerRemoteReader(session)()
	return session.acquireReadKeys(ctx, request)
}

// registerRemoteReader makes the deadlock search treat a wait of session as one of every session with its ID.
func (t *lockTable) registerRemoteReader(session *Session) (unregister func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.remoteReaders[session.id] = session
	return func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if t.remoteReaders[session.id] == session {
			delete(t.remoteReaders, session.id)
		}
	}
}

func (s *Session) acquireReadKeys(ctx context.Context, request ReadLockRequest) (ReadGrant, error) {
	scope, err := s.newScope()
	if err != nil {
		return ReadGrant{}, err
	}
	scope.changeCount.Store(readChangeCount)
	granted := ReadGrant{IsUnlocked: true, Release: func() {
		scope.table.recordGrant(request)
		scope.release()
	}}
	for _, name := range sortTableLocks(request.Names) {
		if err := scope.acquireReadKey(ctx, name, request.Timeout); errors.Is(err, errLockPassed) {
			granted.IsUnlocked = false
		} else if err != nil {
			scope.release()
			return ReadGrant{}, err
		}
	}
	if scope.table.recordGrant(request) {
		granted.IsUnlocked = false
	}
	return granted, nil
}

// acquireReadKey ignores a lock that a cutover or rollback has ended, which an idle holder has not noticed yet.
func (s *lockScope) acquireReadKey(ctx context.Context, name TableLock, timeout time.Duration) error {
	err := s.table.epoch.RunWithAuthority(ctx, []string{name.Database}, func(ctx context.Context) (err error) {
		if period := s.table.findWriteLock(name); period == nil || period.CheckAuthority(name.Database) == nil {
			if _, err = s.acquire(ctx, name.getReadKey(), modeShared, timeout); err == nil {
				_, err = s.acquire(ctx, name.getQueuedDDLKey(), modeShared, timeout)
			}
		}
		return err
	})
	if errors.Is(err, commit.ErrAuthorityChanged) {
		return nil
	}
	return err
}

// errLockPassed ends the wait of a request that canPassLock.
var errLockPassed = errors.New("the read passes a pending LOCK TABLES")

// canPassLock reports whether w, the victim of a deadlock, is a read that no granted LOCK TABLES excludes. The caller holds the mutex.
func (w *waiter) canPassLock() bool {
	return w.scope.changeCount.Load() == readChangeCount && !slices.ContainsFunc(w.lock.holders, func(h holder) bool { return h.scope.period.Load() != nil })
}

// findWriteLock returns the period in which LOCK TABLES ... WRITE was granted on name, or nil.
func (t *lockTable) findWriteLock(name TableLock) *commit.AccessPeriod {
	if scope := t.findExclusiveHolder(name.getReadKey()); scope != nil {
		return scope.period.Load()
	}
	return nil
}

func (t *lockTable) findExclusiveHolder(key []byte) (scope *lockScope) {
	t.inspectLock(key, func(l *lock) {
		if l.holders[0].modes&modeExclusive != 0 {
			scope = l.holders[0].scope
		}
	})
	return scope
}

// conflictsWithReads is false in a database that clients cannot write, so that no reader delays a migration through another session.
func (t *lockTable) conflictsWithReads(name TableLock) bool {
	return name.Exclusive && t.epoch.State().AccessPolicy.GetMode(name.Database) == logentry.AccessOpen
}

func (t *lockTable) listReadConflicts(names []TableLock) []TableLock {
	return slices.DeleteFunc(slices.Clone(names), func(name TableLock) bool { return !t.conflictsWithReads(name) })
}

// WaitForReaders precedes LockForSchemaChange, and waits for the open transactions that have read names. It holds no lock meanwhile,
// so an idle reader blocks no writer.
func (s *Session) WaitForReaders(ctx context.Context, names []TableLock, timeout time.Duration) error {
	scope, err := s.newScope()
	if err != nil {
		return ConvertError(err)
	}
	return scope.waitForEarlierReaders(ctx, names, readerRoundCount, timeout)
}

// waitForEarlierReaders is the first wait of DDL. It asks no node about names that do not exist.
func (s *lockScope) waitForEarlierReaders(ctx context.Context, names []TableLock, maxRoundCount int, timeout time.Duration) error {
	if s.ignoresReaders(names) {
		return nil
	}
	s.changeCount.Store(math.MaxInt32)
	return ConvertError(s.waitForReaderRounds(ctx, s.newMarkQuery(names).Names, maxRoundCount, timeout, nil))
}

// ignoresReaders reports whether DDL on names has a lock already, or must queue behind LOCK TABLES at once, to precede the waiting
// writers. The cut-over of gh-ost depends on that.
func (s *lockScope) ignoresReaders(names []TableLock) bool {
	return s.session.global != nil || slices.ContainsFunc(names, func(name TableLock) bool {
		holder := s.table.findExclusiveHolder(name.getKey())
		return s.table.findWriteLock(name) != nil || holder != nil && holder.session == s.session
	})
}

func (s *lockScope) waitForReaderRounds(ctx context.Context, names []TableLock, maxRoundCount int, timeout time.Duration, afterPoll func() error) error {
	var awaited []Reader
	roundCount := 0
	return s.pollReaders(ctx, ReaderQuery{Names: names}, timeout, afterPoll, func(readers []Reader) []Reader {
		awaited = slices.DeleteFunc(awaited, func(reader Reader) bool { return !slices.Contains(readers, reader) })
		if len(awaited) == 0 && roundCount < maxRoundCount {
			awaited = readers
			roundCount++
		}
		return awaited
	})
}

// excludeReaders takes the read key of name, keeps it marked, and waits until no transaction has read it. It precedes the table's own
// lock, which such a transaction may still need for a foreign key check or a locking read.
func (s *lockScope) excludeReaders(ctx context.Context, name TableLock, timeout time.Duration) error {
	if !s.table.conflictsWithReads(name) {
		return nil
	}
	if _, err := s.acquire(ctx, name.getReadKey(), modeExclusive, timeout); err != nil {
		return err
	}
	query := ReaderQuery{Names: []TableLock{name}, MarksNames: true}
	err := s.pollReaders(ctx, query, timeout, nil, func(readers []Reader) []Reader { return readers })
	if err == nil {
		s.scheduleMarkRenewal(query)
	}
	return err
}

func (s *lockScope) scheduleMarkRenewal(query ReaderQuery) {
	time.AfterFunc(writeMarkInterval, func() {
		isHeld := func(name TableLock) bool { return s.table.findExclusiveHolder(name.getReadKey()) == s }
		if ctx := s.table.epoch.Context(); ctx.Err() == nil && slices.ContainsFunc(query.Names, isHeld) {
			s.listOtherReaders(ctx, query)
			s.scheduleMarkRenewal(query)
		}
	})
}

// listOtherReaders asks every node, and omits the session of s.
func (s *lockScope) listOtherReaders(ctx context.Context, query ReaderQuery) []Reader {
	if query.Names = s.table.listReadConflicts(query.Names); len(query.Names) == 0 {
		return nil
	}
	readers := s.session.manager.ListReaders(query)
	if peers := s.session.manager.peers.Load(); peers != nil {
		// AdoptReadLocks may move a lock to this node meanwhile.
		readers = slices.Concat((*peers).ListReaders(ctx, query), s.session.manager.ListReaders(query))
	}
	return slices.DeleteFunc(readers, func(reader Reader) bool { return reader.belongsTo(s.session) })
}

func (r Reader) belongsTo(session *Session) bool {
	return r.session == session || r.session == nil && r.SessionID == session.id
}

// pollReaders returns once selectBlockers returns none of the readers of query. It calls afterPoll, which may be nil, between its polls.
func (s *lockScope) pollReaders(ctx context.Context, query ReaderQuery, timeout time.Duration, afterPoll func() error, selectBlockers func([]Reader) []Reader) error {
	admission.ReleaseSlot(ctx)
	table := s.table
	w := &waiter{lock: table.newUnlistedLock(tableLockPrefix), scope: s, mode: modeExclusive, result: make(chan error, 1), startedAt: time.Now()}
	defer func() {
		table.mutex.Lock()
		defer table.mutex.Unlock()
		delete(table.waiting, s.session)
	}()
	for backoff := (poll.Backoff{Minimum: time.Millisecond, Maximum: maxReaderPollInterval}); ; {
		pollTime := time.Now()
		blockers := selectBlockers(s.listOtherReaders(ctx, query))
		switch {
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case table.epoch.Context().Err() != nil:
			return commit.ErrNotLeader
		case len(blockers) == 0:
			return nil
		case time.Since(w.startedAt) >= timeout:
			return ErrLockWaitTimeout
		}
		if err := table.setBlockingReaders(w, blockers, pollTime); err != nil {
			return err
		}
		if afterPoll != nil {
			if err := afterPoll(); err != nil {
				return err
			}
			admission.ReleaseSlot(ctx)
		}
		if backoff.Wait(ctx) != nil {
			return context.Cause(ctx)
		}
	}
}

// setBlockingReaders replaces the edges of w in the wait-for graph. A reader's wait counts only if it began before pollTime: a later one
// may belong to the session's next transaction.
func (t *lockTable) setBlockingReaders(w *waiter, readers []Reader, pollTime time.Time) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(w.result) > 0 {
		return <-w.result
	}
	w.readers, w.readerWaits = nil, nil
	readersByID := map[uint64][]Reader{}
	for _, reader := range readers {
		w.readers = append(w.readers, cmp.Or(reader.session, &Session{id: reader.SessionID}))
		readersByID[reader.SessionID] = append(readersByID[reader.SessionID], reader)
	}
	for session, other := range t.waiting {
		if other.startedAt.Before(pollTime) && slices.ContainsFunc(readersByID[session.id], func(reader Reader) bool { return reader.belongsTo(session) }) {
			w.readerWaits = append(w.readerWaits, other)
		}
	}
	t.waiting[w.scope.session] = w
	t.resolveDeadlocks(w)
	return nil
}

// IsBlockingReader reports whether DDL or LOCK TABLES waits for a plain read of the session sessionID.
func (m *Manager) IsBlockingReader(sessionID uint64) bool {
	table, err := m.getLockTable()
	if err != nil {
		return false
	}
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for _, w := range table.waiting {
		if slices.ContainsFunc(w.readers, func(reader *Session) bool { return reader.id == sessionID }) {
			return true
		}
	}
	return false
}
