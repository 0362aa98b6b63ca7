package txn

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/transload/transload/internal/base/generic"
	"github.com/transload/transload/internal/store/commit"
)

// The metadata lock of a plain read is an entry on the node that executes the read, so it costs no message. DDL and LOCK TABLES ... WRITE
// poll all nodes for these entries. They also mark their names on every node, and a read of a marked name waits on the leader.
// A snapshot is consistent without these locks: where a fault or a migration's stream bypasses one, checkView refuses the read.
//
// A reader adds its entry before it checks the marks, and ListReaders sets the marks before it lists the entries, so one sees the other.

// writeMarkLifetime must exceed writeMarkInterval by enough to outlast a stalled leader.
const writeMarkLifetime = 30 * time.Second

// Peers reaches the Managers of the other nodes.
type Peers interface {
	// ListReaders combines Manager.ListReaders of the nodes that answer.
	ListReaders(ctx context.Context, query ReaderQuery) []Reader
	// AcquireReadLocks is Manager.AcquireReadLocks on the leader. It returns commit.ErrNotLeader if that does not answer.
	AcquireReadLocks(ctx context.Context, request ReadLockRequest) (ReadGrant, error)
	// OpenRemoteLocks connects to a new LockDelegate on the leader.
	OpenRemoteLocks(ctx context.Context, options DelegateOptions) (RemoteLocks, error)
}

// ReaderQuery selects the transactions that have read any of Names. MarksNames also makes later reads of them ask the leader.
type ReaderQuery struct {
	Names      []TableLock
	MarksNames bool
	// IsForSchemaChange limits the marks to the reads that retain their lock. A release without it marks the names for all reads.
	IsForSchemaChange bool
	// watch is nil unless the query marks names for DDL that is about to commit.
	watch *readWatch
}

// Reader identifies a transaction with plain reads.
type Reader struct {
	SessionID, SequenceNumber uint64
	// session is nil for a reader on another node.
	session *Session
}

// readRegistry is one node's part of the locks. Each of its names has Exclusive set.
type readRegistry struct {
	// mutex protects sessions and the writes of their readNames and readLifetime.
	mutex sync.Mutex
	// sessions has the Reader.SequenceNumber of each session with readNames.
	sessions           map[*Session]uint64
	lastSequenceNumber uint64
	// marks and schemaChangeMarks map a TableLock to its *writeMark.
	marks, schemaChangeMarks sync.Map
}

// writeMark means that a snapshot before unlockIndex may have a part of the writes under a LOCK TABLES.
type writeMark struct{ unlockIndex atomic.Uint64 }

// SetPeers extends the metadata locks of plain reads to other nodes.
func (m *Manager) SetPeers(peers Peers) { m.peers.Store(&peers) }

// ListReaders answers query for this node.
func (m *Manager) ListReaders(query ReaderQuery) (readers []Reader) {
	isSelected := make(map[TableLock]bool, len(query.Names))
	marks := generic.IfElse(query.IsForSchemaChange, &m.reads.schemaChangeMarks, &m.reads.marks)
	for _, name := range query.Names {
		if isSelected[name] = true; query.MarksNames {
			mark := &writeMark{}
			mark.unlockIndex.Store(math.MaxUint64)
			marks.Store(name, mark)
			time.AfterFunc(writeMarkLifetime, func() { marks.CompareAndDelete(name, mark) })
		}
	}
	m.reads.mutex.Lock()
	defer m.reads.mutex.Unlock()
	for session, sequenceNumber := range m.reads.sessions {
		hasEnded := session.readLifetime != nil && session.readLifetime.Err() != nil
		if !hasEnded && slices.ContainsFunc(session.readNames, func(name TableLock) bool { return isSelected[name] }) {
			readers = append(readers, Reader{session.id, sequenceNumber, session})
		}
	}
	return readers
}

func (s *Session) addReadLocks(names []TableLock) {
	registry := &s.manager.reads
	registry.mutex.Lock()
	defer registry.mutex.Unlock()
	if len(s.readNames) == 0 {
		registry.lastSequenceNumber++
		registry.sessions[s] = registry.lastSequenceNumber
		if s.readLifetime = nil; s.shared != nil {
			s.readLifetime = s.shared.Lifetime
		}
	}
	s.readNames = append(s.readNames, names...)
	s.readDefinitions = append(s.readDefinitions, make([]readDefinition, len(names))...)
}

// truncateReadLocks releases all but the first lockCount locks.
func (s *Session) truncateReadLocks(lockCount int) {
	if lockCount >= s.countReadLocks() {
		return
	}
	s.manager.reads.mutex.Lock()
	defer s.manager.reads.mutex.Unlock()
	s.readDefinitions = slices.Delete(s.readDefinitions, lockCount, len(s.readDefinitions))
	if s.readNames = s.readNames[:lockCount]; lockCount == 0 {
		delete(s.manager.reads.sessions, s)
	}
}

// countReadLocks accepts a nil s.
func (s *Session) countReadLocks() int {
	if s == nil {
		return 0
	}
	return len(s.readNames)
}

// ReleaseReadLocks releases the locks of the reads under UseSnapshot, which outlive their statement's transaction on this node.
func (s *Session) ReleaseReadLocks() { s.truncateReadLocks(0) }

// LockForRead precedes the reads of a statement, and waits while another session has one of names under LOCK TABLES ... WRITE. If isRetained, it
// also waits for the commit of DDL, and both then wait for the end of the transaction. It modifies names, and requires Options.Session.
func (t *Transaction) LockForRead(ctx context.Context, names []TableLock, isRetained bool) error {
	session := t.options.Session
	names = slices.DeleteFunc(names, func(name TableLock) bool { return slices.Contains(session.readNames, name) })
	if len(names) == 0 || session.tables != nil || t.err != nil {
		return nil
	}
	if session.mayLackCommits() { // DDL on names may have ended before the statement began, also without a mark on a silent node.
		return session.RefreshSharedRead(ctx)
	}
	lockCount := session.countReadLocks()
	if isRetained = isRetained && !t.LocksPlainReads() && (!t.options.Autocommit || session.shared != nil); isRetained {
		session.addReadLocks(names)
	}
	marks := t.listWriteMarks(names, isRetained)
	if len(marks) == 0 {
		return nil
	}
	session.truncateReadLocks(lockCount)
	if t.dryRun != nil {
		return ErrOutsideDryRun
	}
	granted, err := t.waitForUnlock(ctx, slices.Clone(names))
	if err != nil {
		return t.handleError(err)
	}
	defer granted.Release()
	if isRetained {
		session.addReadLocks(names)
	}
	if granted.IsUnlocked {
		if err := t.manager.clearWriteMarks(ctx, marks); err != nil {
			return ConvertError(err)
		}
	}
	if t.statement.hasUnreadSnapshot {
		t.DiscardUnreadSnapshot()
		_, err = t.Snapshot(ctx)
		t.statement.hasUnreadSnapshot = err == nil
	}
	// The lock must protect the definitions of the plan, which preceded the wait.
	if err == nil && isRetained && t.isPlanOutdated(names) {
		return ErrSchemaChanged
	}
	return err
}

// isPlanOutdated reports whether this node has applied DDL on one of names since the statement was planned.
func (t *Transaction) isPlanOutdated(names []TableLock) bool {
	planned, current := t.statement.catalog, t.manager.pipeline.Machine().State().Catalog
	return planned != nil && planned != current && slices.ContainsFunc(names, func(name TableLock) bool { return name.isRedefined(planned, current) })
}

// listWriteMarks returns the marks of names that are in effect, or that were when the statement took a snapshot that it can replace.
func (t *Transaction) listWriteMarks(names []TableLock, isRetained bool) (marks []*writeMark) {
	snapshotIndex := uint64(math.MaxUint64 - 1)
	if t.statement.hasUnreadSnapshot {
		snapshotIndex = t.snapshot.AppliedIndex
	}
	addMark := func(mark any, exists bool) {
		if exists && snapshotIndex < mark.(*writeMark).unlockIndex.Load() {
			marks = append(marks, mark.(*writeMark))
		}
	}
	for _, name := range names {
		if addMark(t.manager.reads.marks.Load(name)); isRetained {
			addMark(t.manager.reads.schemaChangeMarks.Load(name))
		}
	}
	return marks
}

// clearWriteMarks requires that the locks of marks have ended.
func (m *Manager) clearWriteMarks(ctx context.Context, marks []*writeMark) error {
	view, err := m.pipeline.ReadView(ctx)
	if err != nil {
		return err
	}
	defer view.Close()
	for _, mark := range marks {
		mark.unlockIndex.CompareAndSwap(math.MaxUint64, view.AppliedIndex)
	}
	return nil
}

func (t *Transaction) waitForUnlock(ctx context.Context, names []TableLock) (ReadGrant, error) {
	session := t.options.Session
	request := ReadLockRequest{SessionID: session.id, Names: names, Timeout: t.options.MetadataLockTimeout, isLocal: true}
	if session.shared != nil { // Only the leader can roll the transaction back after a deadlock, so the statement waits there.
		request.Timeout = 0
	}
	granted, err := session.acquireReadKeys(ctx, request)
	if peers := t.manager.peers.Load(); peers != nil && errors.Is(err, commit.ErrNotLeader) {
		granted, err = (*peers).AcquireReadLocks(ctx, request)
	}
	switch {
	case errors.Is(err, ErrLockNotAvailable):
		return granted, commit.ErrNotLeader
	case errors.Is(err, commit.ErrNotLeader): // Table locks end with their leader.
		return ReadGrant{Release: func() {}}, nil
	}
	return granted, err
}
