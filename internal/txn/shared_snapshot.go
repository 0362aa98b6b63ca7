package txn

import (
	"context"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/statemachine"
)

// SharedSnapshot lets another node execute plain reads of a transaction that is open on the leader. Every member has
// the same state at one log index, so the reads return the same rows there.
type SharedSnapshot struct {
	// Index is the applied index of the snapshot, or 0 if each statement takes a new one.
	Index uint64
	// ChangedTableIDs are the tables whose uncommitted changes only the leader has.
	ChangedTableIDs []uint32
	// View is the reading node's state at Index.
	View *statemachine.View
	// StartCatalog is a catalog of the reading node from before the transaction's first statement.
	StartCatalog *catalog.Catalog
	// Lifetime ends with the reading node's link to the transaction, and so do the locks of its reads. It may be nil.
	Lifetime context.Context
	// Refresh is nil unless the reading node may lack commits from before the statement. It reports whether the node has caught up.
	Refresh func(context.Context) bool
	// UsedObjects collects the views and stored functions of the reading node's reads, for ReportSharedReads.
	UsedObjects []catalog.ObjectKey
	// Prediction is nil for a plain read. The other fields are zero otherwise.
	Prediction *Prediction
}

// ShareSnapshot returns what the transaction's next plain read depends on, or nil if that read must run here.
func (t *Transaction) ShareSnapshot() *SharedSnapshot {
	switch {
	case t.err != nil || t.LocksPlainReads() || t.options.Session.HasLocks():
		return nil
	case t.options.Isolation == ReadCommitted && t.scope == nil && !t.options.LocalReads:
		// After a lock, a new snapshot would have to wait for the lock's earlier holders.
		return &SharedSnapshot{}
	case t.snapshot == nil || t.snapshot.Catalog != t.manager.pipeline.Machine().State().Catalog:
		// A read uses the newest catalog, which another node may lack.
		return nil
	}
	t.hasSharedSnapshot = true
	shared := &SharedSnapshot{Index: t.snapshot.AppliedIndex}
	for _, state := range t.tables {
		if state.hasChanges {
			shared.ChangedTableIDs = append(shared.ChangedTableIDs, state.table.ID)
		}
	}
	return shared
}

// ReportSharedReads adds the UsedObjects of the last ShareSnapshot. A reading node that calls it at all must do so before each statement;
// otherwise every object counts as used.
func (t *Transaction) ReportSharedReads(usedObjects []catalog.ObjectKey) {
	if t.hasSharedReadReport = true; t.snapshot == nil {
		return
	}
	for _, key := range usedObjects {
		if object := t.snapshot.Catalog.Object(key.Kind, key.Database, key.Name); object != nil && t.usedObjects[key] == nil {
			t.addUsedObject(object)
		}
	}
}

// UseSnapshot makes the session's transactions read shared, until a call with nil. Meanwhile a lock, or a read of
// a changed table, fails with commit.ErrNotLeader.
func (s *Session) UseSnapshot(shared *SharedSnapshot) { s.shared = shared }

// IsUsingSnapshot reports whether the session reads for a transaction that is open on the leader.
func (s *Session) IsUsingSnapshot() bool { return s.shared != nil }

func (s *Session) mayLackCommits() bool { return s.shared != nil && s.shared.Refresh != nil }

// RefreshSharedRead precedes a statement that depends on more than its snapshot. If that needs SharedSnapshot.Refresh, it returns
// ErrSchemaChanged so that the statement is planned again, or commit.ErrNotLeader so that it is forwarded.
func (s *Session) RefreshSharedRead(ctx context.Context) error {
	if !s.mayLackCommits() {
		return nil
	}
	if !s.shared.Refresh(ctx) {
		return commit.ErrNotLeader
	}
	s.shared.Refresh = nil
	return ErrSchemaChanged
}

// cloneSharedView returns nil unless the session reads a snapshot that the leader took. s may be nil.
func (s *Session) cloneSharedView() *statemachine.View {
	if s == nil || s.shared == nil || s.shared.View == nil {
		return nil
	}
	return s.shared.View.Clone()
}

// isChangedOnLeader accepts a nil s.
func (s *Session) isChangedOnLeader(tableID uint32) bool {
	return s != nil && s.shared != nil && slices.Contains(s.shared.ChangedTableIDs, tableID)
}
